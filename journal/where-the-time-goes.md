# Where the time goes in the main job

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
