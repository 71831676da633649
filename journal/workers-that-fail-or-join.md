# Workers that join, die, or cannot reach the stores

## Lanes that changed hands at the start

On 1,000 machines the first minute's logs were full of "another owner moved the lane". We found the cause by reading, and did not repeat it on machines.
A worker opened the sides in the goroutine that reports. That means fetching the plan and the catalog, some 400 KB each, along with 330 other nodes. One that took over 1.6 s
counted as dead, the first to come back got its feeds, and the leader then evened 540 feeds out at ten a second.

Now a worker opens the sides beside its reports, while the leader prepares them. The plan travels compressed (402 KB becomes 5 KB for the ledger's 900 tables), and so do the catalog and each shard's declarations.
Feeds are evened out in one step, and move only to a worker that has the sides open.

## A worker that reaches the leader and not the stores

It kept its feeds, its proof aged, and a rollback waited 80 s. The difficulty is that a dead store looks the same from that worker, and then moving work only adds load.

| Option | Why not |
|---|---|
| Move a feed whose tries keep failing while others' succeed | With one shard down, exactly one feed fails, on any worker. And dropped packets make calls hang: a lane tries one batch for 30 s before it fails |
| Move a feed that makes no progress, with growing pauses | A reader deep in a huge transaction makes none either, and would start again for ever |
| Every worker calls every node all the time | 180,000 calls a round |
| **A worker in trouble calls every node, and the leader does the same** | |

Trouble is work that fails twice, or a proof over 2 s old. The worker reports how many of its tries have failed in a row. It loses its work once a try that began after the leader's own success has failed too,
and gets work again when one succeeds.

The first version also asked that some other worker had not reported a failure. The simulation cut all workers off and left the leader alone, and the first to notice lost its feeds to those that had yet to.
Now another worker must have kept its proof current since the failures began.

On real processes with dropped packets the feeds moved after 8.9 s (`TestWorkerThatIsCutOffFromTheStoresLosesItsFeeds`, one run). In the simulation, where a lost call fails within a second, the cluster is ready again after 2 to 3.4 s,
and nothing moves in 40 s with the target or one shard down.

One case was not covered: while some store node was down for everyone, the leader's tries failed, and a worker that was also cut off kept its work. [Each side is now judged by itself](a-cut-off-worker-beside-a-dead-shard.md).

## A tenth of the workers killed

Only the dead workers' feeds move, each to another survivor. Lag reached 1.6 s in the simulation with 20 workers and 2.3 s with 270, and 1.7 s with 2 of 20 processes killed, where at most 1,715 of 6 M rows were loaded twice.
Nearly all of that is the 1.5 s of silence that the leader waits for. All copying stalls for as long, which is half a percent of five minutes, so we left it.

The stall hid something worse. After 1.5 s without an announcement, every worker polled each lagging shard every 27 ms: 10,000 calls a second to a one-core shard that was already behind.
A worker now waits for the announcement again between its reads.
