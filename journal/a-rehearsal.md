# A rehearsal measures MongoDB, in a database of its own

**Problem.** An application could try no write before its cutover, and `check` cannot time MongoDB because it writes nothing.

**Options.** A real migration of a sample would measure the most, but it makes a slot, a publication and a fence on the source, which a rehearsal may not.
So the command uses the connectors' own scans, documents, collections, indexes and validators, with plain inserts in place of gates and replay. It is no capability of a side, since no migration uses it.

**Scans.** The profiler, filtered on `COLLSCAN`, gives the queries. A router has no profiler, and Tidemark's user does not exist on the shards. There `$collStats` gives a count for each collection.

**The estimate.** Each step's time is scaled by its tables' rows. An index build has a fixed cost that must not be scaled, so it is first timed on the empty collection.
Our guess was that this would be enough. It was 1.5 to 2 times too short, with 32 MiB sampled, on five cores, in one run each:

| Schema | Scaled steps, s | Found, s | Documents, MiB | Disk, MiB |
|---|---|---|---|---|
| 1,000 rows | 0.0 | 1.6, 1.7 | | |
| 800,000 with UUID keys and three indexes | 12.3 | 18.7 | 187, 188 | 202, 218 |
| 200,000 of `jsonb` | 4.0 | 7.6 | 202, 203 | 169, 190 |
| 100 tables, 837,000 rows | 5.2 | 10.6 | 131, 132 | 86, 84 |

Less the 1.6 s of an empty migration, the ratios are 1.4, 1.5 and 1.7. We did not find out where that goes. Loads in transactions and the gates' barriers are likely.
The estimate now adds 1.6 s and multiplies by 1.5. Three further schemas, run once after that, are in [the figures](figures-postgresql-to-mongodb.md#a-rehearsals-estimates): the worst was 1.33 times off. The one table that was large enough to be staged was overestimated, as its plain inserts would suggest.

**What it misses.** Every run was under 20 s and fitted the cache. The shard key's index is not in the size on disk. We meant to read that size from `$collStats`, but expected it to lag until a checkpoint, and did not try.

**A test that showed nothing.** It first made Tidemark's user read-only, to show that the source is not changed. The connector overrides that setting. It now compares the next transaction id.
