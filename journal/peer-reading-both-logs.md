# Keeping up with both logs through the whole pipeline

The aims were a backlog drained five times as fast as dsync drains it, and lag under 1 s at 80,000 writes/s both ways.
`bench/realdb` measures them from end to end. Unless it says otherwise, each figure here is one run on an otherwise idle 32-core VM.

## PostgreSQL: the paced reader had two speeds

By itself the paced reader had given over 100,000 changes/s. In the pipeline it gave 46,000, and lag grew without end.
PostgreSQL was spending 23 µs on each transaction, not far from the 31 µs that it spends for `pg_recvlogical`.

The pacing works by keeping the TCP window shut, so that the server's sends become appends. Our reading is that a rest of 10 ms is
too short. A slow sender makes about 170 KB in it, most of which fits in the open window, so it stays slow.
The reader also ended a batch at every read of the small window, and each batch costs a snapshot query and a transaction in each lane.

Now it takes a whole burst as one batch. Under load it rests until about 1 MiB should have gathered, for at most 40 ms.

| Reader, 600,000 changes | Changes/s | CPU µs a change: own, PostgreSQL, MongoDB | Lag p99 at 80,000/s |
|---|---|---|---|
| Rest 10 ms, a batch each read | 46,000 | 47, 23, 152 | 6.0 and 7.0 s after 8 s |
| Bursts, rest up to 20 ms | 80,000 | 19, 13, 99 | |
| **Bursts, rest up to 40 ms** | **81,000** | **16, 13, 92** | **0.50, 0.58 s** |
| The same, a burst ending at a read under 4 KB, not 16 KB | 81,000 | 16, 13, 96 | 0.36 s |
| `pg_recvlogical` | 32,000 | 17, 31, 0 | |

The price is up to 40 ms more lag, and so more pause in a switch, above 4 MB/s of log over loopback.

**The limit** is the one server process that decodes the log: 12.6 µs a transaction is all of a core at 80,000 a second.
dsync drains 51,000 a second from the same process, so five times its rate is out of any one stream's reach; we reach 1.7 times.
A backlog is now read past that limit: see [postgres-backlog-in-windows.md](postgres-backlog-in-windows.md).

## A bug: 30 changes a second over TLS

A TLS read returns one record, and the server makes a record of each message. So each message looked like the end of a burst, and earned a rest.
No test or benchmark used TLS; the bug was found by reading the code. On a loaded machine the reader gave **30 changes/s** over TLS.
With the pacing moved beneath TLS it gave 95,000. A test now counts the bursts.

## MongoDB: more and smaller windows

After a cutover, each update's post-image is rebuilt by the server from a pre-image, which was close to half of a change stream's CPU in a profile.
One stream is one thread, so a backlog is read in windows of cluster time. A window can only be read once it has been written,
so many windows at once means lag. Smaller ones give the same parallelism with less.

| Windows | Events a reply | Lag p50, p99 after 8 s at 80,000/s |
|---|---|---|
| 4 | 2,048 | 5.7, 7.0 s |
| 8 | 2,048 | 3.5, 4.0 s |
| 16 | 2,048 | 3.0, 4.4 s |
| 12 | 512 | 1.9, 2.8 s |
| **12** | **1,024** | **0.48, 1.5 s** |

The first two rows had 500,000 rows in the table and the others 300,000. Single runs this close together do not rank the last three safely.
Three later runs of 15 s with the chosen values gave a p99 of 0.80, 2.2 and 6.6 s. In the last two the writers themselves fell behind. **The goal is not met.**
[Their buffers](mongodb-what-an-abort-leaves.md) are bounded in bytes, and [a sharded cluster](peer-copy-other-designs.md) has one window.

**The limit** is MongoDB's CPU: 170 to 180 µs for each update, the application's own write included, which is 14 cores at this rate.
Reading `updateDescription` in place of post-images would avoid the rebuild. It needs replay into PostgreSQL to take partial rows, and was not built.
