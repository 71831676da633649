# `finish` took a timeout for a pass

**Found by** the design review and the testers of the operator's tools and of schema changes (models).

**How it showed.** `finish` exited 0 with a column unfilled while a MongoDB transaction was open, over the rows of a new table that was locked,
over a table halted because its collection was dropped, and over a change of the last 3 s, whose column the gateway then refused for good.

**Cause.** So as not to depend on a source that is being given up, each check had 10 s and its error was dropped. No check read the target's log
or the halts. The checks were skipped while the source was live or a switch ran, and the decision was taken on a later state.

**Fix.** `leader/finish.go` follows the schema, brings the proof of both sides up to date, and looks at the schema again. A check that cannot be made,
a halt and a pause refuse. The decision names the generation and the last job that were checked. `--accept-unchecked` is the way on without a source,
and the history says what it passed over. It passes over no check that failed.

**Tests.** `test/realdb/finish_test.go` and `TestChecksHoldOnlyForTheStateThatTheyWereMadeIn`.
`TestFinishOutlivesItsLeaderAndStopsLateWorkers` freezes the source, so it now gives the flag.

**Cost.** `finish` needs running workers, waits for a sweep, and is refused if the way back is over 30 s behind.
