# Sessions that Tidemark cannot end read stale rows

**Found by** a reading of the manual and the journal (by a model), and then shown on a real server.

**How it showed.** On a standby out of reach, a cursor read a closed table. After a rollback, `COPY … TO` gave a snapshot that lacked a payment: there, and on the primary in a session that Tidemark's user may not end.

**Cause.** Neither a cursor that is open nor `COPY` of a table is planned, so no guard runs. Only ending the session stops them.

**Fix, on the primary.** The seal treats such a snapshot as a cutover treats a transaction that it may not end: it waits, and the rollback is given up with the session's name and the `GRANT` that helps. With the manual's `pg_signal_backend` that never happens. A user who gets its first right to the tables after the seal is still missed.

**On a standby** there is no fix. Two were built earlier and undone. [An exclusive lock](a-check-on-each-closed-table.md) ends such sessions on any standby, and stalled every commit for 30 s. [Row security](a-snapshot-from-before-the-opening.md) stops `COPY`, and failed `COPY … FROM` and `pg_dump` on the live table.
Rights cannot help, since they are the same for all of a user's transactions. Refusing the switch would turn away every standby on another port, and let any report block a rollback.
An operator closes the gap by naming the standby in `tidemark_standbys` and granting `pg_signal_backend`.

**A standby that is behind** served the tables to any session until it had replayed the close. The close now waits for each that streams, for up to a quarter of the switch's remaining time, about 0.6 s. That needs `pg_read_all_stats`, and is the cost in the pause. To wait longer would let a delayed standby stop every cutover.

**Tests.** `TestSessionThatCannotBeEndedDumpsNoSnapshotFromBeforeTheOpening` and `TestCloseWaitsForAStandbyThatIsALittleBehind` failed before. `TestStandbyOutOfReachServesNoStaleRow` and `TestStandbyThatIsFarBehindServesNoClosedTable` are expected to fail.
