# A live PostgreSQL serves only in a run that a control node has confirmed

**Problem.** A backup from before the cutover has the guards of a live side. Restored after the cutover, it took writes for 2 to 6 s until a leader closed it, and for as long as none could. Those writes were acknowledged and lost.
Nothing in such a backup shows that it is old. But a promoted standby, a base backup and a copy of the volume have one thing in common: another postmaster serves them.

**Choice.** A live side's guards hold the start time of the postmaster that was last confirmed, as a constant in their text. Every control node asks five times a second whether the present one differs.
If so it reads the migration's state afresh, and confirms that run, and no later one, if the source is live and no cutover is undecided. A rollback confirms the run that it opens.

| Option | Why not, or why |
|---|---|
| Go by the timeline | A copy of the volume stays on its timeline |
| A lease that the leader renews | PostgreSQL would stop whenever Tidemark did, and safety would rest on a clock |
| Only the leader confirms | A machine that takes the leader and the primary with it would cost an election too |
| Fail a statement at once until then | Every restart would fail the first statements of clients that have only just connected |
| **Wait for up to 2 s, and then fail with a retryable error** | Chosen. A restart adds latency, and no error |

A statement that waits has a snapshot, and would not see a row change. So the confirmed run is kept in a sequence. The guards do not read that in the usual case, since all writers would meet at its page.

The read guard of a side that had never stood by was volatile, and so was never called. It now has to be, or a restored server would answer with stale rows. It passes a standby, whose run nobody confirms.
It also passes a table that a dump has given a new number, or `pg_restore` could not check a foreign key.

The first version confirmed only the server that Tidemark follows. When a standby is promoted while its primary still answers, it follows neither, so the application was shut out of the new one until an operator had settled that.
Such a dispute refuses every switch anyway. So each host of the URL that answers as a primary is then confirmed, unless a later one has been seen.

**Cost.** PostgreSQL 18, three control nodes, all on three shared cores. The waits are from the first connection that may write to the end of its first update.

| | Before | After |
|---|---|---|
| A prepared update that finds no row, best of 7 runs | 3.9 µs | 4.9 µs |
| Planning and running a select by key, best of 7 runs | 13.4 µs | 15.1 µs |
| The first write after a crash, 8 runs | 4 to 13 ms | 22 to 90 ms |
| The first write after a promotion, 1 run | 6 ms | 122 ms |

No statement failed. The larger cost is a dependence: with no control node, or with a promoted server that the URL does not list, the migrated tables stay shut until somebody runs the statement in the error.

**What a second tester found.** Each is a way for a live server to stay shut, but for the last.

| Trigger | Before | Now |
|---|---|---|
| A crash while `abort` waits to drop the guards, under six writers | Nobody confirmed an ending migration. Each statement held its table for its 2 s, so the guards could not be dropped either: shut for all 25 s that the traffic went on | Guards that are being removed test no run |
| A backup, or a standby that missed the abort, comes back afterwards | Shut until somebody ran the statement, while `status` said that the source takes writes | The leader confirms it at its look for a slot that has come back, every 15 s. A faster look would go on for ever, at a server that may be gone |
| The control nodes start while the target is down | Shut for 15.8 s, the time of a try to open both sides | The duty opens the source by itself unless both are open already |
| Another session holds the fence's row, as a commit does that waits for a standby | The confirmation waited behind it. Only a test has forced this; three restarts did not | The sequence is set before the row is locked |
| A dump is restored into the run from which it came | It took writes | A run's mark includes the sequence's own number, which a dump changes. The write guard has that as a constant |

**Copies within one run.** `CREATE DATABASE … TEMPLATE` keeps every number but the database's. We had thought that only a query of `pg_database` in each statement could tell that.
But `pg_relation_filepath` gives the database's number and the file's from a cache, for a table that is named by its number, and so needs no rights. It is null after a dump. Both guards now compare that path.
The read guard finds a dumped table's new number through its statistics object, which keeps the old one in its name. It passes a restore's own session, which it knows by two settings that every dump begins with. The locks would show the check of a foreign key, but not the filling of a materialized view.
In one run of `BenchmarkGuards` on a busy machine, the guards' cost went from 1.8 to 2.8 µs for a prepared write, from 2.4 to 2.8 for a planned read, and from 7.4 to 6.3 for a planned write.

A dump of the schema alone had guards and no fence, so nothing could confirm it. It has no run either, and now passes (`TestDumpOfTheSchemaAloneNeedsNoConfirmation`).

**Why it takes a majority.** Every control node confirms, but reads the state afresh first. None of these was built.

| To confirm without a majority | Why not |
|---|---|
| Go by the node's last state | It confirms a backup after a cutover that it has missed |
| Also ask the target whether it is closed | Both sides can be restored to one instant. A node that was cut off since before the cutover then sees exactly what it would after a loss of power. A deposed primary of MongoDB says the same |
| Tell a restart from a restore | A copy of the volume is a crash, byte for byte |
| Have a cutover wait for every control node, so that any one knows | No switch could be made while one is down, and a node that comes back with an old disk would not know |

**What is left** is in the limits.

- A backup from before `start` or before the upgrade has no such guards, and nothing that we do later is in it.
- A backup in recovery is a standby that is behind. To refuse a standby that does not stream would shut every standby whenever its primary is down.
- `COPY … TO` checks a right and row security, and runs nothing. These were run on PostgreSQL 18:

| Try | It refused the unconfirmed `COPY`, and |
|---|---|
| Row security on the live tables, with the read guard as its policy | On the live side `COPY FROM` failed with `0A000`, and a dump's `COPY` with `42501` |
| A login trigger that waits for the confirmation | It refused the whole login, so tables outside the migration were shut too. It needs PostgreSQL 17, and [only a superuser can restore a dump that has it](the-owners-backup-stopped.md) |
