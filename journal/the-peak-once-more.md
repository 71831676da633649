# The peak once more, with less waiting

## The questions

[The last table](the-peak-on-separate-machines.md) showed machines that waited for 39% to 67% of the time. Since then batches grow, replay passes over a table until its turn, staged tables load quietest first, and a standby sends digests.
One machine cannot say what those gain. With two shards of three members it is full at 20,000 writes a second, a quarter of the peak, and half of MongoDB's time there is its eviction threads. Every change to who waits for whom then times the same.

1. How long does the peak take now, beside its limit, and what do the machines wait for?
2. Does it hold with deletes, key changes, an outbox, a table that turns hot and traffic through the gateways?
3. What does the loss of a shard's primary and the replaying worker cost?
4. Does the sweep grow from two shards to eight?

The figures to beat are from eight shards of three on 32 machines, so that is the smallest cluster that answers these.

## The answers

1. **The peak is verified in 141 to 149 s,** where v0.7.0 took 188 on the same machines, and 176 to 191 s on others. The goal was 98 s. It is missed.
2. **The mixed load is verified as fast,** in 136 s. But once MongoDB is live it serves under half of that load, and the rollback waited for 66 s.
3. **After the two kills the lag is under 1 s in 46 s,** where it took 80. The goal was 20.
4. We had no time for two shards.

## The runs

The machines, the servers' settings and the command are those of [the last table](the-peak-on-separate-machines.md#the-machines), with controls of only 10 to 30 s. `full_page_writes` was off again. Each router's machine also had a gateway.

| Run | Build | `start`, copy, sweep, s | **To ready** | Lag's p99, s: copy, sweep, ready | Pauses, s | Every value |
|---|---|---|---|---|---|---|
| 1 | f293ae05 | 9, never | **Never** | 126 and rising | | |
| 2 | The same, with batches that do not grow | 8, 103, 62 | 173 | 7.9, 3.3 | | Not compared |
| 3 | And [chunks beside their lanes](a-collection-dealt-in-another-order.md) | 8, 89, 47 | **145** | 3.7, 4.4, 0.9 | 0.80 | Not compared |
| 4 | a021de02, which has both | 10, 93, 38 | **142** | 6.3, 1.3, 0.7 | 1.03, 1.47 | Equal |
| 5 | a021de02, `peak-large-mixed` | 9, 92, 35 | **136** | 9.9, 0.9, 0.7 | 1.08, 1.68 | Equal |
| 6 | a021de02, with the kills once ready | 9, 94, 46 | **149** | 6.5, 0.6 | | Not compared |
| 7 | a021de02, with 15 GB of cache and `hot_standby_feedback` | 23, 81, 39 | 143 | | | Not compared |
| 8 | v0.7.0 | 9, 100, 80 | 188 | At most 9.4, 6.9 | | Not compared |

Runs were ended early to make room for the next. In those that were not compared, Tidemark's own proof showed no mismatch.
Run 7 says little: PostgreSQL served only 64,000 writes a second, in the control too. We do not know whether the feedback or the host did that.

Most of the gain over v0.7.0 is the sweep's. Its changes were [timed apart](a-sweep-of-digests.md) only on one machine, and the copy's showed no gain there.

**The first run was the useful one.** The changes had been through the whole suite, and one machine had shown nothing of this. Together they stalled the peak, through a chance that needs a busy MongoDB and many shards.

**The limit is now 31 s,** since the sweep's digests take a quarter of the standby's link. So the runs take 4.6 to 4.8 times their limit, and about three times the old one of 49 s.

| Run 4, seconds from `start` | Half | 90% | All |
|---|---|---|---|
| Rows copied | 48 | 79 | 104 |
| Tables loaded | 80 | 100 | 102 |
| Rows swept | 120 | 137 | 142 |

| Run 4, share of the time, % | Computing | Sending | Disk | Host | Waiting |
|---|---|---|---|---|---|
| Control: PostgreSQL | 28 | 6 | 1 | 1 | 64 |
| Copy: PostgreSQL | 42 | 7 | 1 | 1 | 50 |
| Standby | 25 | 8 | 1 | 1 | 64 |
| The worker that replays | 31 | 9 | 0 | 2 | 58 |
| Routers | 26 | 10 | 0 | 4 | 60 |
| Shards' primaries | 44 | 5 | 1 | 2 | 49 |
| Secondaries | 40 | 1 | 1 | 3 | 55 |
| Sweep: standby | 59 | 9 | 1 | 0 | 31 |
| The worker that replays | 39 | 14 | 0 | 1 | 46 |
| Shards' primaries | 52 | 4 | 0 | 4 | 40 |
| Ready: shards' primaries | 41 | 2 | 0 | 2 | 55 |
| Secondaries | 41 | 0 | 0 | 1 | 57 |
| Way back: shards' primaries | 64 | 5 | 1 | 1 | 29 |

## What stands in the way

| Goal | Result | The measurement |
|---|---|---|
| Verified in 98 s | 141 to 149 | The large tables, with four fifths of the rows, load in about 48 s. **The small tables come last, and take 40 s more.** Each is one chunk, which waits for the lag, and by then replay writes every large table and reads their noted keys. MongoDB also makes the last of their collections only 57 s into the copy |
| Replay makes 200,000 a second beside the copy | 80,000 to 95,000. With no copy, up to 184,000 | **Replay alone costs every member 3.3 cores,** secondaries too. On one machine half of a member's time was its four eviction threads, which write a page for nearly each random update. Here the caches were 11% to 13% dirty, and up to 24%, where MongoDB makes writers evict from 20%. So a member that waits for half of the time may still be near its limit. We did not profile these members |
| Lag's p99 of 2 s in the copy, and 1 s once verified | 3.7 to 6.5; **0.7 to 0.9, met** | The lag is about 1 s until the last large tables have landed |
| The sweep grows with the machines | 35 to 47 s, from 53 to 64 | The standby is the busiest machine. Its recovery waits for our scans for half of the time, and each chunk then waits for its recovery, to show that it still follows the primary. A second standby was not tried |
| A cutover in 5 s, with pauses under 1 s | 5.0 to 5.4 s; 0.8 to 1.1, and 1.5 to 1.7 on the way back | The command no longer waits for the lag. Nothing was done to the pauses |
| Recovery in 20 s | 46 | Replay stood for 19 s, since it [opens the log only once every shard answers](a-restore-that-only-a-dead-shard-knows-of.md). It then made up to 184,000 a second |
| Production's p99 grows by 10% | Reads' by 19% to 54% in the copy and the sweep, and updates' by 26% to 45% | That is runs 4 and 6, by the medians of each two seconds. The controls were short, and their reads' p99 ranged from 4 to 21 ms. No plain reader was run |
| One machine, under 45 s | 59 to 133 s, where v0.7.0 took 53 to 59 | [The throttle's first count](the-slow-run-of-the-peak.md). That was before the last changes |

**The wait for a majority is no longer the commonest.** In run 4's sweep about 6 of the 36 lanes waited in a commit, and 18 for MongoDB's work on their rows. The majority was 5 to 24 ms behind. So [the lane that goes on before it](a-lane-goes-on-before-the-majority.md) stays out.

**The stalls of PostgreSQL's commits happen without Tidemark.** Run 4 had two of about 1 s in its warm-up, before `start`. Run 3 had many, with the sessions waiting for the log's flush. Its worst, of 3.4 s, came as a checkpoint began and the kernel wrote out 970 MB of dirty pages. The primary's log grew no faster with the migration than without. Runs 2, 5 and 6 had none over 0.3 s.

## What the mixed load showed

- Markers peaked at 66,000 under 12,000 deletes and key changes a second, and were gone before the copy ended. The workers had about 480 MB each, and etcd 4 MB.
- While PostgreSQL was live the gateways served only 1,100 to 1,400 of their 1,600 writes a second in the migration, with a p99 over 1 s. Before `start` the same writes took 9 ms, sent directly.
- **Once MongoDB was live it served 36,000 of the 80,000 writes a second,** and 50,000 of the plain load. In the two runs 216,000 and 74,000 writes failed in about 20 s. Those whose error we saw were the gateways' `overloaded`. The last table had 60,000 to 77,000, but its hot keys did not go through the gateways.

The copy of 30 minutes, with data of four times the caches, was not run.
