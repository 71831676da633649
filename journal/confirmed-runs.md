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

**What is left.** A backup from before `start` or before the upgrade has no such guards. A dump that is restored into the run from which it came passes them. `COPY … TO` meets no guard.
