# With restored control disks, abort reopened the stale side

**Found by** the tester of the operator's tools (a model).

**How it showed.** The cluster's directory was put back to before a cutover. The route said that the source was live, and `abort` closed MongoDB and reopened the stale PostgreSQL.
The mirror was found while writing the test: put back to before a rollback, `finish` closed the live PostgreSQL for good.

**Cause.** Only a fence *behind* the record counted as a fault, and ending a migration takes any fence.

**Fix.** An attempt is recorded before any fence moves, so a fence with a later attempt, or with the other decision, proves that the record went back.
The state then takes the live side from the fences and halts. `abort`, `finish` and `recopy` look first, and do not wait for the periodic look.

Going on from there by `recopy` was considered and dropped: the stores hold later generations, gates and plan revisions than the record can know. Such a migration can only be ended, on the side that is live.

The first version looked through the leader's open sides. That refused an `abort` while the target was gone, which must work. Each side is now opened by itself, and either is enough.

**Tests.** `TestRecordThatIsBehindTheFencesOpensNoStaleSide` and `TestRecordThatHasMissedARollbackIsAborted`.

**Cost.** `abort`, `finish` and `recopy` wait up to 5 s for a side that is silent, and are refused if both are.
