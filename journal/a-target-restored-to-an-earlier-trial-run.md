# A MongoDB that was restored to an earlier trial run stayed open

**Found by** the tester of the operator's tools (a model).

**How it showed.** After two aborted migrations, MongoDB was restored to when the first had been live. It served stale rows and acknowledged writes beside PostgreSQL, until `accept-loss`.

**Cause.** [The leader's watch](a-restored-standby-in-a-later-wave.md) asked only for the latest migration's fence, and only if that one had been aborted.

**Fix.** It asks for the fence of each aborted migration on record, from the latest back, also after a `finish`. The record has no earlier migration's attempts, so there it moves the fence to the nearest one that stands by.

**Tests.** `TestTargetThatIsRestoredToAnEarlierTrialRunIsClosedAgain`, `TestTargetThatIsRestoredToATrialRunAfterAFinishIsClosedAgain`.

**Cost.** After a `finish`, the leader connects to the target every 2 s for each aborted migration on record, until the next `start`.
If a later migration has moved the trial run's tables, both sides now refuse them from the restore on, where MongoDB served the trial run's rows until `accept-loss`.

**Still open.** Nobody keeps the fence once it is closed, as the tester of the last fixes (a model) found. A user who is made before `accept-loss` can use the stale copy, and the application cannot use a new collection.
`closeIn` does not mark the fence as ended, and `keepAfterEnd` keeps only one that is. No fix was tried. `TestRestoredTrialRunIsClosedToUsersWhoComeLater` is expected to fail.
