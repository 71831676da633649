# An open `GRANT` held up a rollback

**Found by** a reading of the fixes to grants (by a model), and by a test that failed once a user who is no superuser had event triggers.

**How it showed.** With a `GRANT` open on a closed table, the rehearsal before a rollback waited for as long. A superuser's, begun after the seal, kept PostgreSQL from opening after the decision.

**Cause.** The event trigger locked the migration's row until the user's commit, and nearly all of Tidemark's work needs that row.

**Fix.** It holds only a lock on the grants. The look at a closed side gives way to that and comes again, and a switch that is given up does not need it. During a switch the trigger answers `40001` to a session that Tidemark could not end.

**Cost.** A superuser's `GRANT` or new partition within a switch's pause has to be run again.

**Tests.** `TestOpenGrantHoldsUpNoRehearsal`, `TestSuperusersOpenGrantLeavesNoSwitchHalfMade`.

The tester of this fix (a model) found that a table which had left stayed closed beside an open `GRANT`. Its release now ends that transaction, as a switch does, and still waits for one that it may not end: `TestOpenGrantKeepsNoTableClosedThatHasLeft`.
It also found that a superuser passed for another user under `SET SESSION AUTHORIZATION`. The trigger now goes by the login, as the server does.
