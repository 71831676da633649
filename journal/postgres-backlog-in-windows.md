# A backlog in windows, and slots for parts of the keys

One stream gives about 85,000 single-row transactions a second, and dsync drains 51,000. Five times that needed another way to read.

## Where the server's time goes

500,000 updates, one run each, through SQL on a loaded machine, in µs a transaction:

| Work | µs |
|---|---|
| Pass over it, as `pg_replication_slot_advance` does | 0.5 |
| Decode it and publish nothing | 2.4 |
| Decode it and publish a quarter of the keys | 2.5 |
| Decode and publish it | 5.0 (4.6 with the `binary` option) |
| The same through a stream, from earlier runs | 12.6 |

So more than half of a stream's cost is the streaming, and passing over the log costs a tenth of decoding it.

## Three readers

`BenchmarkBacklog`: 1 M single-row updates of 300 B rows, 30% of them on 10 keys, which is 475 MB of log. PostgreSQL 18 on
18 cores of a shared machine. Each reader made its three runs in a row.

| Reader | Thousand changes/s | Own CPU, µs |
|---|---|---|
| One paced stream | 112, 84, 84 | 3.5 |
| A slot and a row filter for each of 2 parts of the keys (commit 93b2aa5) | 98, 118, 103 | 3.5 |
| 4 parts | 117, 105, 108 | 4.4 |
| 8 parts | 128, 119, 111 | 5.1 |
| **Windows of the log, through SQL on 4 temporary slots** | **283, 274, 281** | **2.5** |

Filtered slots hardly gain, since each sender still reads and decodes every record. They would also make a row's position depend
on its slot, split a change of key between two streams, and need a hash for every type of key. They were removed.

Windows split the log by place, so each transaction is decoded once, and positions are the stream's own. A test compares
the two readers change by change, also with the helpers killed partway.

## Why both are kept

Each SQL call starts at its slot's restart point, and returns nothing until the window is done. That is about a second of lag
([postgres-reading-the-log.md](postgres-reading-the-log.md)). So the stream stays, and windows are used from 128 MiB behind, and only
while transactions are small: the server would put a large one in a temporary file, and a stream costs it less for each row.

The stream is started again at the end of the round as the round begins. It has to pass over the whole round first, and doing that
afterwards would build the next backlog.

A temporary slot does not wait for `synchronized_standby_slots`, so a round ends where those standbys are.

## Across machines

**Page images ended the windows.** After a checkpoint, 2 M updates made several gigabytes of log with no restart point among them. The second round took that for large transactions, and left the rest
to one stream, from which `pg_recvlogical` gets 45,000 changes a second over this network. The bounds are now 8 GiB, and windows grow where the log is sparse (9aabe04). Single runs drained 48,000 a second before, and 100,000 after.

**Pacing a network socket as loopback is paced showed no gain**, and was removed (ecf01c2). It set a window of 208 KiB on links of up to 5 ms. At 80,000 writes a second, the lag's p99 was 0.50, 1.98 and 2.13 s with it, and 0.99, 1.10 and 2.52 s without.
That reader rested too early, and [a second try](postgres-a-shut-window.md) doubled the rate.

## The limit on one machine

The whole pipeline drained 123,000, 203,000 and 281,000 changes/s as other work left the machine, which is 3.6, 3.3 and 3.0 times dsync in the same
rounds. Each run kept about 15 of the 18 cores busy, and MongoDB had 11 of them: 88, 53 and 39 µs a change, against dsync's 218, 126 and 80.
Five times dsync would need 15 to 18 cores for MongoDB's updates and their read-back.
