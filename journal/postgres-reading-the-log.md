# Reading PostgreSQL's log

One server process decodes the whole log, so it sets the highest write rate that a migration can follow. The aim was
twice `pg_recvlogical`'s rate on a backlog, and under 1 s of lag at 80,000 writes/s.

All figures are PostgreSQL 18, single-row transactions of about 300 B, over loopback, on a 32-core VM that other work kept at a
load of 20 to 60. They are single runs: trust the ratios. `BenchmarkBacklog` and `BenchmarkLag` repeat those of the reader that was kept.

| Reader | Backlog, k/s | Own CPU, µs a row | Lag at 80,000/s, p50 and p99 |
|---|---|---|---|
| `pg_recvlogical` into /dev/null | 36, 44, 37, 36 | | |
| Stream, resting 2 ms between reads | 45, 44 (once 104) | 17 | 2.2 and 6.0 s; 3.8 and 7.1 s |
| The same, with `SO_RCVLOWAT` raised while resting | 47 | 10 | |
| **Stream, 64 KB window, resting 10 ms** | **103, 105** (118, 125 on a shorter backlog) | 3 to 4 | **18 and 469 ms; 11 and 28 ms** |
| Stream over a Unix socket, resting 2 ms; 0.5 ms | 24, 25; 51, 59 | 22; 14 | |
| Batches through SQL (commit 31cef0e) | 151, 152 | 1.7 | 0.68 and 1.7 s; 0.66 and 1.4 s |

## Two wrong guesses

The server sends Begin, the row and Commit with a system call each. The first guess was that waking the reader is the cost,
and that sleeping would cure it. It did only in some runs. The second was that Go's network poller still wakes for
each packet, so `SO_RCVLOWAT` was raised during the sleep. Our CPU fell, and the rate did not move.

The runs that were fast every time were those with a small receive buffer and a long rest. Our reading is that over loopback each send runs the
receiver's half of TCP too, whereas a send into a shut window only appends to a buffer. Windows of 32, 64 and 128 KB with a
rest of 10 ms gave 97 to 109, 118 to 125 and 118 to 122 k/s. A fixed window would cap a distant link, so it is set for loopback
only. A real network was not measured. Several slots are in [postgres-backlog-in-windows.md](postgres-backlog-in-windows.md).

## Why not batches through SQL alone

They win on a backlog. But each call starts again at the slot's restart point, which moves only every 15 s or so, so lag under
load is about a second, and the drain inside a switch would pay the same. Reading consumes a slot, so they need a second,
temporary one. And a call returns nothing until a whole transaction has been stored on the server.

## Other decisions

- **Text, not binary.** The `binary` option is all or nothing, and types with no form of their own are carried as the server's text.
- **Only visible commits are returned.** One snapshot query a batch, and then a lookup never has to wait or to track ids.
  An id at or above the snapshot's `xmax` is running though it is not listed; a test fails without that clause.
- **Head** is the insert position. The server may leave the log's tail unflushed, and a reader never gets that far, so Head
  commits an empty message if there is such a tail. That also keeps a chunk from holding an asynchronous commit that a crash could undo.
- **Replay's own writes** are known by their first row, the cursor, and are skipped unparsed. The server could drop them with
  `origin = none`, but that needs version 16 and more privileges, and would also drop what a subscription writes into the source.
- **Each release is confirmed once.** A server that is shutting down waits for the confirmed position to reach the end of the
  log, unless the report has none. Repeating the last one would keep the database from stopping while a lane is behind.
- **The slot fails over only with `synchronized_standby_slots`.** Without it the reader can be ahead of the standby, positions
  are used again after promotion, and a surviving slot would hide both. A missing slot halts the migration, which is the truth.
- **A key change with unchanged large values** is completed from the table. The value may be later than the change, but whatever
  changed it follows in the log. A test runs 600 random moves, deletes and reuses of six keys, and compares at random points.

## A bug that load found

Under the race detector on a busy machine, three tests failed to open the log: the server's first reply had vanished. When a
write is slow, pgx starts a background read, and that read outlived our taking over the socket. `SyncConn` before `Hijack` ends it.
