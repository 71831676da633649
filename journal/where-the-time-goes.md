# Where the time goes in the main job

[The third table](the-peak-on-separate-machines.md) is of a later build, which passes the peak.

## The questions

The main job is a migration of 900 tables, of which the 20 busiest are large, under 80,000 writes a second, from before `start` until after a rollback.
One machine of 32 cores cannot run it. A write costs the three systems over 300 µs there with one member a shard, which is 24 cores before a row is copied, and three members cost about twice that. It also has no links.

1. With three members a shard, a standby and data beyond the servers' caches, does the job reach a cutover and a rollback, and how far is it from the hardware's limit?
2. In each phase, which machines compute, send, write or wait, and which end last?
3. What does the loss of a shard's primary or of a worker cost at that load?

The smallest cluster that answers them has eight shards of three members, on 4 cores each. At the 250 to 400 µs that a write costs a primary, four such shards would be full with replay alone.

## The machines

32 virtual AMD EPYC machines with 156 cores, 2 ms apart, on a network that runs in tunnels on their own cores.

| Machines | Cores each | Run |
|---|---|---|
| 2 | 8 | PostgreSQL 18 and its standby, with 4 GB of shared buffers |
| 24 | 4 | MongoDB 8.3, eight shards of three, with 1 GB of cache each |
| 2, 1 | 8, 4 | The routers, and a config server of one member |
| 2 | 8 | The workers |
| 1 | 8 | The control nodes and `realdb --running --rounds 1 --reads 2000 peak-large` |

Tidemark had its defaults. These things fall short of the job:

- **The largest run had 10.8 GB of rows, not 20.** A machine's disk has 24 GB, and PostgreSQL's was 3 GB from full.
- The kernels' caches held the data, so a miss in a server's cache cost CPU and hardly any reading from disk.
- `full_page_writes` was off. We expected it to make the log larger than a link carries.
- There were 2,000 single reads and 400 single updates a second, beside the batches of the load.
- The hosts withheld up to 55% of some machines' cores for minutes. Each figure is from one run.

Each machine ran `bench/machine sample`. In the tables, *computing* is the CPU of the server or node, and *sending* the rest of the machine's, which is mostly the tunnels and the kernel's network.
*Disk* is idle time with a request outstanding. *Host* is what the host withheld, and *waiting* is idle time.

## The first table

**The job did not reach a cutover at 80,000 writes a second, nor in good time at 30,000.** It did at 20,000, with a quarter of the rows.

| | A | B | C |
|---|---|---|---|
| Build | 4d788649 | 4d788649 | 7d82de3e |
| Rows of 300 B | 36 M | 36 M | 9 M |
| Writes a second: asked; served in the copy | 80,000; 46,500 | 30,000; not recorded | 20,000; 20,000 |
| `start`, s | Over 200 | 75 | 20 |
| Copy, rows a second | 17,000 | 35,000 | 55,000 |
| Lag in the copy: typical, p99, s | 18, 45 and rising | 5.8, 14.5 | 1.9, 6.8 |
| **Seconds to ready** | Stopped at 5%; about 2,400 at that pace | Stopped at 18%; about 1,100 at that pace | **251** |
| **The limit, s** | 65 | 65 | **17** |

**The limit** is the longer of two times. Every row leaves the standby twice, for the copy and the sweep, and the best that we have seen a link carry is 330 MB/s.
A row costs a primary 30 µs to insert and 6 to read, and replay should cost it 130 µs a change. That leaves the 32 cores of the primaries 52 s of work in A, and 11 s in C. So C took **15 times its limit**.

| C, seconds from `start` | Half | 90% | All |
|---|---|---|---|
| Shards that had their rows, but for the last 1% | 175 | 176 | 176 |
| Rows copied | 81 | 120 | 179 |
| The 20 large tables copied | 83 | 114 | 120 |
| All tables copied | 120 | 164 | 179 |
| Rows swept | 207 | 232 | 243 |

Every chunk and every batch of tables goes to all shards, so they end together and the tail shows in the rows. These times count from the first status that showed the start, which is about 8 s after the command.

| Share of the time, % | Computing | Sending | Disk | Host | Waiting |
|---|---|---|---|---|---|
| A, copy: PostgreSQL | 82 | 8 | 2 | 1 | 7 |
| Shards' primaries | 45 | 5 | 0 | 15 | 36 |
| The slowest of them | 33, with sending | | 0 | 55 | 12 |
| C, copy: PostgreSQL | 27 | 7 | 1 | 6 | 59 |
| Standby | 7 | 4 | 1 | 1 | 88 |
| Workers | 7 | 3 | 0 | 17 | 73 |
| Routers | 11 | 6 | 0 | 12 | 72 |
| Shards' primaries | 43 | 6 | 1 | 10 | 41 |
| Secondaries | 29 | 3 | 1 | 10 | 58 |
| C, sweep: standby | 10 | 5 | 1 | 2 | 83 |
| Workers | 9 | 5 | 0 | 5 | 81 |
| Shards' primaries | 49 | 6 | 1 | 11 | 33 |

| C, under load | Lag: typical, p99, s | Pause, s |
|---|---|---|
| Before the cutover | 0.53, 1.7 | Two attempts were given up, after about 3.2 s each. The third took 2.1 |
| Before the rollback, at 17,200 writes a second | 3.0, 4.1 | 2.1 |

The benchmark printed production's delays and its verdict on the values only after its cleaning up, which we cut off, so **both are lost for C**. It now prints them at once. Tidemark's own proof showed no mismatch.

### What they waited for, and why the last were last

- **`start` waits for PostgreSQL's locks.** Each table needs a moment with no writer, and the load's transactions touch hundreds of tables for up to 0.2 s. In A, 376 tables took 160 s, with 281 waits that timed out and a rest after each. We then froze the load, and the other 511 took 12 s.
- **The slowest primary sets the pace of all.** In A and B one or two lost 40% to 55% to their hosts and were full, while the others were half idle. Every shard took rows at the same rate. In a dump of the workers, 129 loads stood in the shards' queues and 7 were inserting. For C we moved those two primaries to other members.
- **The copy waited for the target** in 65% of C's looks at the status, and for replay's lag in 25%.
- **The small tables were the copy's tail.** They have a fifth of the rows, and took the last third of the time, while their collections were made. The worker lost its stream from the standby as each of two sweeps began, and the lag was 3 to 4 s then.
- **Closing PostgreSQL took 1.4 to 1.6 s** of a cutover's 2.5. On an idle server with 900 tables and a standby it takes 0.25 s, of which 0.12 changes the grants and 0.11 wakes the standby's sessions. With 30 sessions that hold 1,800 plans each it takes 0.34 s. We did not find the rest.
- **After each switch the proof stood still**, for 109 s and then for 85 s, and no switch back was possible meanwhile. See below.
- **The abort was not over after 280 s.** It gives each of the 900 collections a validator.

In profiles of two primaries early in A, the connections took 42% and 32% of the machine, eviction 12% and 9%, and the tunnels under 3%. No function of MongoDB's had over 2% in the first. The worker that replayed used 0.8 of its 8 cores.

## Many lookups read the clock once

After a switch the proof compares the keys that replay had written and not yet read back, which are about 5 s of writes in all 900 tables.
MongoDB's side made a lookup for each table, eight at a time. Each read the cluster's clock before and after, and a reading is two durable writes on every shard. In a dump of the workers, all eight were waiting for the clock.

| Option | Verdict |
|---|---|
| Read the keys table by table, so that a round has fewer lookups | Built separately. There is still one for each table |
| More lookups at once | They would share readings, but all fall on the live primaries together |
| Let the lookups share the reading that samples keep | It is renewed every 250 ms, which is about what a reading takes under load |
| **One snapshot for all the lookups of a round, and one watermark after them** | Chosen. 80 lookups read the clock twice, where they read it 21 to 23 times |

With that and the keys read table by table, the proof was current in time for a rollback 31 s after the cutover, in E below. We did not time the two changes apart.

## The second table

These runs are of a953b12f, which loads large tables under a temporary name, on new machines of the same sizes. The hosts withheld much less of them, so **C and E do not show what the build alone gained**. All had 27 M rows, or 8.1 GB.

| | D | E |
|---|---|---|
| Writes a second: asked; served in the copy | 80,000; 58,000 | 20,000; 20,000 |
| `start`, s | 56 | 10 |
| Copy, rows a second | 220,000 for 35 s, then 70,000 | 217,000 |
| Lag in the copy: typical, p99, s | 8, 28 in its first five minutes, and 70 at the end | 1.6, 5.9 |
| **Seconds to ready** | **Never.** We stopped it at 758, with one table left | **199** |
| **The limit, s** | 49, by the standby's link | 49, so E took **4.1 times its limit** |
| The cutover: its command, its pause, s | | 6.7, 1.8 |
| The rollback | | 2.7, 0.9 |
| Lag before the cutover: typical, p99, s | | 0.42, 0.80 |
| Lag before the rollback | | 0.65, 1.5 |
| Every value, by the benchmark | Not compared | Equal |

| Seconds from `start`: half, 90%, all | D | E |
|---|---|---|
| Shards that had their rows, but for the last 1% | | 127, 129, 129 |
| Rows copied, of those that there were at first | 212, 333, 364 | 53, 114, 131 |
| The 20 large tables | 249, 380, never | 69, 112, 116 |
| All tables | 354, 399, never | 114, 127, 131 |
| Rows swept | | 168, 188, 196 |

| Share of the time, % | Computing | Sending | Disk | Host | Waiting |
|---|---|---|---|---|---|
| D, from 90 to 330 s: PostgreSQL | 85 | 9 | 1 | 1 | 4 |
| Standby | 18 | 6 | 4 | 3 | 70 |
| The worker that replays | 14 | 5 | 0 | 5 | 77 |
| Shards' primaries | 64 | 7 | 0 | 2 | 27 |
| Secondaries | 55 | 3 | 1 | 3 | 38 |
| E, copy: PostgreSQL | 26 | 5 | 1 | 8 | 60 |
| Standby | 14 | 8 | 2 | 9 | 68 |
| Workers | 12 | 5 | 0 | 5 | 78 |
| Routers | 16 | 8 | 0 | 1 | 75 |
| Shards' primaries | 63 | 8 | 0 | 3 | 26 |
| Secondaries | 54 | 3 | 1 | 5 | 38 |
| E, sweep: standby | 28 | 10 | 2 | 15 | 45 |
| Workers | 14 | 9 | 0 | 8 | 69 |
| Shards' primaries | 51 | 9 | 1 | 5 | 34 |

| Single requests, ms: typical, p99 | D: read | D: update | E: read | E: update |
|---|---|---|---|---|
| Control, with no migration | 1.5, 5.6 | 2.1, 8.3 | 1.3, 42 | 1.7, 25 |
| `start` | 2.8, 51 | 7.0, 195 | 1.4, 7.5 | 1.9, 11 |
| Copy | 6.0, 133 | 13, 414 | 1.6, 27 | 3.1, 778 |
| Sweep | | | 1.6, 22 | 2.8, 22 |
| Ready, while the host withheld 44% of PostgreSQL's cores | | | 844, 1,040 | 18, 195 |
| On MongoDB | | | 4.0, 89 | 9.1, 137 |

**These do not show p99 within 10%.** We did not find the cause of E's 778 ms.
In D, PostgreSQL used 2.8 cores in the control, 5.6 during `start` and 6.7 afterwards. Of its sessions that were running, 96% were the application's. The fence's guards may be the cause, since the load sends thousands of statements a second.
So may the tables' ageing, since the control had only the load's first 40 s. A control as long as the run would tell them apart.

In E the copy's limit was replay's lag in 57% of the looks, and the target in 33%. It ran at about 300,000 rows a second until the first tables were renamed and their noted keys were read again, and at about 170,000 afterwards. No shard was last: the small tables were, by 15 s.

### With faults

We ran E again, with steady phases of 60 s. Twice we killed a shard's primary and a worker at the same moment, with `SIGKILL`, and started them again 20 s later. MongoDB had its default election timeout of 10 s.

| | Longest lag | Then |
|---|---|---|
| A third of the way through the copy | 16 s | The copy stood still on all shards for about 12 s, and was slow for 15 more |
| When ready, with the worker that replayed | 17 s by the status, 15 by the probes | The lag stayed under 1 s from 25 s after the kill |

It was ready after 232 s. The pauses were 1.2 and 1.0 s, and every value was equal. No write of the load failed before the cutover. Faults at 80,000 writes a second, or while MongoDB is live, were not tried.

### What stands in the way of 80,000

1. **A change costs a primary about 570 µs once its row is outside the cache.** Late in D each primary made 4,600 updates and read 6,800 pages a second, on 2.6 cores. The leading functions in its profile were compression, paging in and eviction's walks. The peak has 7,000 changes for each shard, which is all four cores.
   We then gave every member 7 GB of cache. The lag stopped rising, but did not fall in the two minutes that were left.
2. **The copy of a growing table need never end.** A table's last range is open, so its copy goes on into the rows that have been inserted since, which replay brings anyway. Each chunk waits for replay's lag. With a lag of 20 to 70 s the copy of `t0` gained about 6,000 rows a second, while the table grew as fast, for over 300 s.
   The last range should end at the largest key that there is after the low watermark. That is not built.
3. **Loads under a temporary name still wait for replay.** After 90 s, every look at D's status named replay as the copy's limit.
4. **The standby ended the log's reader four times in twelve minutes**, for a conflict with recovery. It had no `hot_standby_feedback`. The reader then starts again from the slowest shard. After the last time, four of the eight primaries were nearly idle.
5. **Closing PostgreSQL takes 1.2 s** of E's pause of 1.8, and took 0.8 s in the run with faults.

### 48 TB

E verified 41 MB/s, or 136,000 narrow rows a second, on eight shards under a quarter of the peak. At that rate 48 TB takes 14 days.
Twelve hours need 1.1 GB/s, which is 27 times as much: about 220 such shards, and seven standbys' links. That assumes linear growth, which [fell short](the-real-pair-on-separate-machines.md) at four times.
The design's rows are wide, and cost less for each byte. They were not run here. At the 208 MB/s that an earlier build verified with no writes, 12 hours need 43 shards.
