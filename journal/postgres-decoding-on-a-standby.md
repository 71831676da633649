# A standby decodes the log through a temporary slot, while the primary's slot keeps it

Replay alone cost a busy primary about 12% of a core at 1,200 commits a second, nearly all in the WAL sender, and no throttle can hold replay back.
PostgreSQL 16 can decode on a standby. But a slot there is invalidated by a catalog vacuum, cannot fail over, and goes with the machine, and each of those would cost a second copy.

| Option | Verdict |
|---|---|
| A lasting slot on the standby alone | Its loss is a second copy, and `abort` has to reach every standby that was ever used. |
| A lasting slot on each | The same clean-up, and a forgotten slot fills the standby's disk. |
| Replacing the primary's slot with a new one now and then, so that it never decodes | A slot cannot be renamed. A crash between the drop and the copy loses the log. |
| **A temporary slot on the standby, and the primary's skipped ahead every 15 s** | Chosen. |

Only the last was built. A standby has the primary's log byte for byte, so positions are the same on both. A log always opens on the primary, makes its slot on the standby once it has
caught up, and moves over when it reaches that slot's start. That took about half a second. There is no way back within one log: any trouble ends it, and the core opens another, as after any error.
The primary's slot also holds back catalog vacuum, so the standby needs no `hot_standby_feedback`.

## Three traps

- **The first version stopped the standby's replay for 30 s.** It made the slot with the SQL function, which holds a snapshot while it waits for more log. A pruning record conflicted with that snapshot,
  so replay waited for us and we for replay. The small tests passed, and a run under steady updates showed it. The replication command holds no snapshot.
- **A promoted standby goes on decoding**, and its own commits get positions that the primary also uses. So each batch is held until a second connection has said that the timeline is still the primary's.
- **A standby can be ahead of the one that will be promoted.** Where the primary's own readers wait for `synchronized_standby_slots`, so does this one.

A new slot needs up to three records of running transactions, which come 15 s apart. `pg_log_standby_snapshot()` needs a grant that earlier users lack. Making and dropping a temporary slot on the primary writes the same records.

## Finding the standby

`pg_stat_replication` has each standby's address but not its port, so the primary's port is tried, and nothing else. A standby elsewhere has to be named in the URL.

## Measured

The primary had 4 cores on a machine of its own. The figures are the CPU time of Tidemark's sessions there, from `schedstat`, as a share of one core. The manual has the set-up and the latencies.

| | 45c2524, which was not told of the standby | Now, alone | Now, with a standby |
|---|---|---|---|
| Replay alone, 1,200 commits a second | 12.0% | 12.3% | 2.4% |
| Replay and copy, 1,800 commits a second | 15%, copying 2 MB/s | 20%, 8 MB/s | 2.9% and 3.0%, 8 to 9 MB/s |
| The first 3 s, with replay alone | 14% | 16% | 12% |

Skipping the slot ahead took about 30 ms each time. Opening the log again, as when a feed moves to another worker, took 0.2 to 0.3 s, because the primary decodes from its slot's restart point.
The machine as a whole was 1.6%, 3.9% and 4.3% busier in three series, against a goal of 3%. Tidemark's sessions are 1.2 points of that, and we could not tell the rest from noise.

The latencies disagree with each other: -10% in one series and +42% in another, where nearly all the slow seconds fell in one round in which Tidemark's sessions did no more than in the others.
45c2524 showed no growth, but its control ran from -78% to +86%. The start's stall is no smaller than before.

## Not describing what has not changed

With 900 tables, the schema check every 2 s and the rehearsal every 5 s took more of the primary than the log did, about an eighth of a core on a loaded machine. Their results are now kept under a version of the catalogs:
the count and the sum of `xmin` of their rows. That still reads every row, about 15 ms for 900 tables. The statistics counters would be free, but they trail a commit by up to a second, and a switch must not.
In `BenchmarkManyTables`, whose five calls include the first, a description went from 56 to 74 ms to 47 to 49, and a rehearsal from 142 to 149 ms to 66 to 73. A start describes the tables 6 times where it did 21.

## Going back to the primary without stopping the lanes

[At the peak](where-the-time-goes.md) a standby without `hot_standby_feedback` ended the reader four times in twelve minutes. Each time the feed began again at its slowest lane's proof, and the other shards had nothing to do until it had come back to them.
So the primary's slot does not always spare the standby's. We infer, and have not shown, that replay's lag is the cause. A slot takes up one record of running transactions at a time and ignores the next until that is confirmed,
so under a lag of tens of seconds the primary's slot, which is skipped ahead, can let go of catalog rows that the standby's still claims.

| Option | Verdict |
|---|---|
| Ask for `hot_standby_feedback` | It lets any query on the standby hold back the primary's vacuum, and does nothing for a standby that lags or crashes |
| Skip the primary's slot only as far as the standby's restart point | Not built. It keeps more log, and it too meets only the conflict |
| **The reader opens the next log itself, after its last batch** | Chosen. The lanes keep their queues and their spilled changes, whatever befell the standby |

It does so only while the primary is the same running server, since only a feed's opening checks the bookmark. The primary still reads from its slot's restart point to that batch, which was not timed under load.
`TestLogGoesOnFromThePrimaryWhateverBefallsTheStandby` now wants no error from the reader.

In a later run at the peak the reader left a standby three times for a lag of over a second, while it was itself tens of seconds behind. A standby's lag now counts only once the reader is within 16 MiB of it.
