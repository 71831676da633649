# The gateway reads the rights and the write block with each batch

The gateway logs in to MongoDB as Tidemark's user. So it honoured a revoked role for up to 5 s, and wrote past a write block that an operator had set. The manual admitted both, and a run of the real program showed the second.

## Rights

A call now waits for a reading that began after it came. Calls that come during one reading share the next, so a gateway has one under way at a time, however many requests it serves.

The old reading took four or five round trips, and listed every user and every role of the database, so it grew with the tables. It still runs every 2.5 s, beside the traffic, and when a user has got another role.
In between, one round trip reads the named users, and beside it their own roles unless those are built in. The roles that a switch grants and drops are not among them, so a pause has no full reading of its own.

Behind routers the config servers answer. Waiting for them without limit would have stopped every request for the whole of their failover, which plain drivers do not notice.
So after 0.5 s of silence the gateway goes by its last reading, for the same 5 s as before. A router's own cache is up to 30 s old.

## The block

| Option | Outcome |
|---|---|
| A second login without the pass | Exact, and costs nothing. But every setup needs another user and URL, a migration under way has none, and the gateway would wait for a cutover's lifting behind routers, which it now serves through |
| Read the block's record with the rights | A write that had passed the look could commit after the operator's command had returned |
| Read it while the transaction is open | Chosen. The command waits for every transaction that has written, so one that writes and then finds no record commits first |

A migration's transaction writes its ticket first, so the look runs beside its work. After `finish` there is no ticket, and the look follows the writes.
It can queue behind a command that waits for this very transaction, which therefore gives way after 1 s. Behind routers the record says "blocked" only after the shards are, so its presence counts.

At first the look shared the rights' limit of 5 s. A gateway under `fence: gateway` reads no rights, and had never needed the config servers, so their failover now stopped its payments.
On the real program the longest gap was 6.1 s with their primary frozen and 4.6 s with it killed, where v0.6.0 had 0.4 s. Only they can set a block, so the look from just before their silence now serves for as long as that lasts and the gateway keeps asking.
A gateway whose router alone has lost them therefore misses a block that is set meanwhile.

## Cost of waiting before each batch

`BenchmarkExecute`, with the servers and the benchmark on three cores of a busy machine, old and new in turn. The ranges are of three runs, or two for batches.

| Call | Before | After |
|---|---|---|
| One read at a time, replica set | 3.8 to 4.1 ms | 4.9 to 5.4 ms |
| One write at a time, replica set | 4.7 to 5.7 ms | 6.2 to 6.7 ms |
| One read at a time, two shards | 12.1 to 15.9 ms | 12.5 to 13.6 ms |
| One write at a time, two shards | 13.5 to 15.7 ms | 16.6 to 18.1 ms |
| Reads a second, eight callers with batches of 50, replica set | 53,000 to 64,000 | 40,000 to 45,000 |
| Writes a second, the same | 11,000 to 11,400 | 10,200 to 10,500 |

The cores were full, so the readings that follow one another took their time from the reads.

## Reads run first

A batch that only reads now runs under the rights last known, and then needs a reading that began after it came. If that judges any of its transactions otherwise, it runs again.
The first batch to end asks, and its reading serves all that are under way. A batch that is alone asks as it begins. The promise is the same.
A batch that writes still waits first, since it would otherwise hold its locks and its ticket while the config servers are silent.

Separate runs on a busy machine differed by more than the change, so one replica set served the three designs in turn, five times. Batches were of 50 reads, from eight callers.

| Design | Reads a second, median and range | Readings for 2,000 batches | CPU for them, median | One read alone, median |
|---|---|---|---|---|
| No reading | 48,000 (27,300 to 52,400) | 0 | 7.9 s | 6.3 ms |
| Wait first | 39,600 (13,600 to 44,900) | 883 to 989 | 9.6 s | 8.1 ms |
| Read first | 42,400 (25,500 to 49,800) | 280 to 295 | 8.0 s | 6.3 ms |

The rates follow the machine's load, so the CPU times say more.

## A role of thousands of collections

With 4,000 collections in the application's role, one read through the real gateway took 172 ms, against 12 to 22 ms with one. The server needed 19 ms to send the role, and most of the rest went on decoding it.
A reply whose digest is the last one's is no longer decoded, and the full reading has left the requests' path. That read then took 63 ms, and one under a role of 400 took 13 ms, down from 38. These are single runs on a busy machine.

The cost still grows with the role. `rolesInfo` without privileges is fast but shows no change in them, the counter that routers poll needs an internal privilege, and a change stream cannot watch `admin`.
Reading a large role only now and then would honour a revoked privilege for longer than a replica set does.

**Tests.** `TestGatewayObeysAtOnce` failed before in all four cases. `TestCallsShareAReadingThatBeganAfterThem` counts the readings. `TestGatewayAsFenceWritesWhileTheConfigServersAreSilent` failed under the limit of 5 s.
