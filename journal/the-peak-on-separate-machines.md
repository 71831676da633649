# The peak on separate machines

[The fourth table](the-peak-once-more.md) is of a later build.

## The questions

[The last runs](where-the-time-goes.md) left three questions. One machine cannot answer them: [work on its other cores](what-slows-the-primary.md) alone quadruples PostgreSQL's p99, and it has too few cores for three members a shard at the peak.

1. With the primary, the standby, the load and the target apart, how much does production's p99 grow in each phase, against a control as long as the run, and against a plain reader of the log? Why did the application's CPU double?
2. Does the whole peak, 80,000 writes a second over 900 tables, reach a cutover and a rollback on eight shards of three? What does the loss of a shard's primary and a worker cost then?
3. How does the verified rate grow from two shards to eight, and what would 48 TB need?

The controls need three machines. The rest needs the 32 of the last runs, with 8 cores for each member, since 4 were full at the peak.

## The answers

1. **p99 grows by more than 10%:** in the copy and the sweep at the peak, by 20% to 67% for reads and 46% to 143% for updates. The CPU doubled for two reasons, the guards and the tables' ageing.
2. **The peak reaches a cutover and a rollback with default settings,** in three runs of three, and with faults. It is verified in 176 to 191 s. The pauses are 1.0 to 1.3 s and the lag reaches 17 s, so both miss their goal of 1 s.
3. **Four times the shards verify 2.2 to 2.8 times as fast,** where the goal is 3.4. Wide rows would take 68 hours for 48 TB on eight.

## The machines

There were 32 virtual AMD EPYC machines, 2 ms apart, on a network that runs in tunnels on their own cores. The hosts withheld up to a third of some for a minute at a time.

| Machines | Cores each | Run |
|---|---|---|
| 2 | 8 | PostgreSQL 18 and its standby, without `full_page_writes` or `hot_standby_feedback` |
| 24 | 8 | MongoDB 8.3.7, eight shards of three, with 1 GB of cache each |
| 2, 2, 1 | 8 | The routers, the workers, and the benchmark |
| 1 | 4 | The control nodes, and a config server of one member |

```sh
realdb --postgres "$ADMIN_URL" --mongodb "$ROOT_URL" --running --rounds 1 --scale 1.5 \
  --writes 80000 --reads 2000 --control 60s --duration 30s --every 2s peak-large
```

That is 27 M rows, or 8.1 GB, which the kernels' caches held. Every run had new servers. Beside `bench/machine sample`, we read `pg_stat_activity` five times a second and the status once.

**PostgreSQL as it was first set up could not serve the load.** With 4 GB of shared buffers and no migration, it went from 3.4 to 5.3 cores in 150 s, and fell to 70,000 writes a second.
An automatic `ANALYZE` held its snapshot for seconds, the hot rows' chains grew meanwhile, and each update walked them. The earlier control of 20 s had hidden that.
The *tuned* runs have 16 GB of buffers in huge pages, 256 MB of `wal_buffers` and no vacuum delay. We changed those together.

## Following the bottleneck at 80,000

Each row is one run, and has several changes, so none shows what one change gained.

| Build | Tuned | `start`, s | Copy, s | Sweep, s | What it waited for |
|---|---|---|---|---|---|
| 0a317db0 | No | 60 | 80% at 180 | | The primary, which served 55,000. After each rename, reading the noted keys held replay to 15,000 changes a second for 25 s |
| f24b7e0d, with one shared guard | No | 42 | 54% at 145 | | The primary still, by ageing. The standby lagged, so the scans went to the primary, at times with no brake |
| dace83fc, which reads noted keys beside the lanes | Yes | 17 | 166 | 119 | Replay. The standby waited for our scans for 37% of the sweep |
| 19105e68, with a trailing sweep, and faults | Yes | 10 | 275 | 144 | Replay, from which the sweep took. It was [taken out again](the-sweep-trails-the-copy.md) |
| 9867daec, three runs | Yes | 9 to 14 | 98 to 128 | 53 to 64 | Replay |

We never ran 0a317db0 on the tuned server. At 20,000 writes a second it was verified in 173 s untuned, and 9867daec in 156 s tuned. The copy took 87 and 102 s, and the sweep 73 and 46, so **only the sweep shows a gain there**.

## The third table

| 9867daec at 80,000 | Run 1 | Run 2 | Run 3 | At 20,000 |
|---|---|---|---|---|
| `start`, copy, sweep, s | 9, 128, 53 | 11, 106, 64 | 14, 98, 64 | 8, 102, 46 |
| **Seconds to ready** | **191** | **183** | **176** | 156 |
| The cutover's command, with its wait for the lag, s | 11 | 57 | 11 | 7 |
| Pauses: cutover, rollback, s | 1.01, 1.26 | 1.11, 1.26 | 1.04, 1.24 | 1.25, 0.96 |
| Lag in the copy, by the status: typical, p99, s | 7.7, 15 | 4.0, 17 | 2.2, 5.1 | 2.5, 8.5 |
| In the sweep | 0.6, 1.1 | 1.5, 3.4 | 2.2, 5.8 | 0.4, 0.7 |
| When ready, by the probes | 0.6, 5.8 | 2.3, 10 | 0.5, 5.6 | 0.4, 0.7 |
| On the way back | 1.5, 3.6 | 1.4, 2.3 | 1.7, 6.9 | 0.5, 1.3 |
| Writes a second that MongoDB served | 68,000 | 77,000 | 60,000 | 20,000 |
| Every value | Equal | Equal | Equal | Equal |

**The limit is 49 s,** in which the standby's link carries every row twice. So the runs took 3.6 to 3.9 times their limit.

| Run 2, share of the time, % | Computing | Sending | Disk | Host | Waiting |
|---|---|---|---|---|---|
| Control: PostgreSQL | 28 | 9 | 1 | 1 | 60 |
| Copy: PostgreSQL | 46 | 8 | 2 | 5 | 39 |
| Standby | 18 | 9 | 1 | 16 | 55 |
| The worker that replays | 23 | 8 | 0 | 4 | 65 |
| Routers | 20 | 9 | 0 | 4 | 67 |
| Shards' primaries | 47 | 4 | 1 | 8 | 40 |
| Secondaries | 43 | 2 | 0 | 7 | 48 |
| Sweep: standby | 30 | 9 | 2 | 9 | 50 |
| The worker that replays | 28 | 14 | 0 | 11 | 47 |
| Shards' primaries | 48 | 4 | 1 | 6 | 41 |
| Way back: PostgreSQL | 25 | 3 | 0 | 1 | 70 |
| Shards' primaries | 65 | 4 | 0 | 7 | 24 |

No machine is full. The job waits for round trips, and for whichever shard is slowest just then.

| Miss | Its measured limit |
|---|---|
| Lag in the copy | Beside bulk work replay makes 75,000 to 90,000 changes a second, and 110,000 to 140,000 when catching up with little of it. In dumps of the worker, two or three shards' queues were full and held the log's reader, while the others waited for it. The lanes' commonest wait was a majority's commit |
| The copy's time | It makes 500,000 rows a second until the first tables are renamed. From then on replay must write those tables too, and the copy waits for it in 50% to 70% of the looks |
| Lag when ready | With so little to spare, a stall of 6 s takes up to a minute to make good. In run 1 the standby ended the reader, for a conflict with recovery. In runs 2 and 3 the reader left it for its lag. The standby waited for snapshots for 19% and 26% of two sweeps. `hot_standby_feedback` was not tried |
| MongoDB's cost | Replay and the scrub take 3.2 cores of each primary, or 320 µs a change, where the goal is 130. The cache is small: in an earlier run a primary read 7,000 pages a second into it |
| The pauses | They are the same at 20,000, so the load does not set them |

## Production's p99

A phase's p99 is made by its worst stall, and ranged from 8 to 600 ms for the controls' reads. Some of that is the benchmark's: its 16 readers queue once a read takes 8 ms.
So these are the medians of the p99s of every two seconds, which leave the stalls out.

| ms: reads, updates | Control | `start` | Copy | Sweep | Ready | PostgreSQL's cores: control, copy |
|---|---|---|---|---|---|---|
| 80,000, run 1 | 6.9, 8.8 | 5.8, 24 | 8.8, 14 | 9.0, 13 | 11, 20 | 2.2, 3.1 |
| Run 2 | 5.8, 6.8 | 9.6, 9.6 | 9.0, 17 | 9.6, 17 | 11, 20 | 2.3, 3.6 |
| Run 3 | 6.3, 7.2 | 12, 16 | 8.3, 13 | 7.6, 11 | 7.7, 11 | 2.3, 3.2 |
| 20,000, after a control of 200 s | 4.5, 5.2 | 5.0, 5.8 | 5.2, 6.7 | 6.7, 12 | 4.6, 7.7 | 1.1, 1.5 |
| 20,000, 0a317db0, untuned | 4.9, 5.6 | 5.1, 6.7 | 5.5, 7.3 | 6.5, 7.4 | 6.6, 8.1 | 1.2, 1.9 |

- **The controls of 60 s flatter PostgreSQL,** since no checkpoint falls in them. On other machines we ran the peak for six minutes with no migration. The CPU went from 2.6 cores to between 3.0 and 3.3. So about half of the growth in CPU above may be the load's own, and the growth of p99 is an upper bound.
- **A plain reader on the standby cost nothing that shows.** It ran three times within the control of 200 s. p99 was 3.5 to 5.1 and 4.1 to 6.1 ms with it, and 3.0 to 6.8 and 3.4 to 7.4 without. The standby ended it each time, once almost at once, so this is weak. That spread is also why these machines cannot show 10%.
- **The guards did double the CPU.** With 0a317db0 at the peak, `PlanCacheRelCallback` took up to 24% of the machine: every invalidation walks a session's plans, and the guards had added some for each table. With [one shared guard](a-guard-for-each-table.md) it took under 2%.
- **The updates' high p99 is a few stalls of the log's disk.** In each run at the peak, once or twice, commits took 1 to 2 s for a few seconds, while reads did not slow. In the three that we looked into, the sessions waited for the log's flush, and the disk was always busy but wrote less than usual.
  The six-minute control had none over 0.1 s. It had another disk, so we do not know whether the migration causes them.

## With faults

With 19105e68 at the peak, we twice killed a shard's primary and the worker that replayed, with `SIGKILL`, and started them again after 20 s. The first time was a fifth of the way through the copy, and the second when it was ready.

Replay stood still for about 15 s each time. After the second, the probes' lag reached 18 s, and was under 1 s again 80 s after the kill. The pauses were 0.89 and 1.32 s, no write failed before the cutover, and every value was equal.
The status showed up to 40 s both times. When the worker came back, replay moved to it and began again, which 547a3e26 has since stopped. We first took the status's figure for that move's cost, but the probes do not bear it out. That fix was not run here, nor faults with MongoDB live.

## MongoDB crashed under the benchmark's load

Twelve seconds after dace83fc's cutover, a shard's primary ended with a segmentation fault, and its successor did within a second of its election. The first had overflowed its stack in WiredTiger's `__txn_resolve_prepared_update_chain`, on a connection from another shard.
The benchmark's transactions spanned shards, and updated a hot document about 700 times each. It now gives that document a transaction of its own, and five later runs had no crash. We did not reproduce it apart.

## From two shards to eight

These had no writes, one table, and members of 4 cores on other machines. Each is one run of `realdb --running --scale 2.5 narrow wide`, with every value equal.

| Seconds: copy, sweep | 2 shards | 8 shards | Verified, MB/s | Growth |
|---|---|---|---|---|
| 20 M rows of 300 B | 217, 34 | 56, 32 | 24, 68 | 2.8 |
| 500,000 rows of 15 KB | 70, 15 | 33, 5 | 89, 196 | 2.2 |

The narrow copy grew 3.9 times, helped by four times the cache. Its sweep did not grow, so the shards are not its limit: both runs had the same standby and two workers.
The wide copy made 224 MB/s, where the best that we have seen one link carry is 330. That link alone would hold its growth to 3.1 times.

### 48 TB

The design's rows are wide. At 196 MB/s, with no writes, they take 68 hours. Narrow rows under the peak were verified at 44 MB/s, which makes 13 days.
Twelve hours need 1.1 GB/s. That is at least 45 such shards and four standbys' links, if growth were linear, which it was not. These figures are from 8 GB, which no server had to read from disk.
