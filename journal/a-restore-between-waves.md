# A restore between two waves left both sides open, or neither

**Suspected by** a tester of the operator's tools (a model).

**How it showed.** After a wave's `finish`, PostgreSQL was put back to a backup from before its cutover. It stayed open for the tables that the gateways served from MongoDB.
MongoDB, restored in the same way, refused the application for good. In both cases the next `start` said to finish or abort a migration that had finished.

**Cause.** Only a running migration looked for the fences of [earlier ones](restored-into-an-earlier-migration.md).

**Fix.** After a `finish` the leader goes on looking at the source's fence, closes it again, and notes that in the history. A side that was live has lost writes, so it is not opened unasked:
`check` and `start` name the restore, and `accept-loss` ends the migration there once more.

**Tests.** `test/realdb/between_waves_test.go`.

**Cost.** While no migration runs, the leader connects to the source every 2 s for each finished wave, and ever less often, down to twice a minute, if it does not answer.
Whoever restores the source in order to go back to it must stop the cluster first, or reopen the tables afterwards.

**What the tester of this fix (a model) found.** Stopping the cluster only put the closing off until its next start. A leader now closes only a source that it has itself seen as the migration left it.
So a restore that spans a change of leader is not closed unasked, and `check` names it. And only the wave that the backup was taken in was closed; the later ones now are too.

A backup from before the wave's `start` has no fence, and looks like a source whose tables were reopened on purpose. It has [an entry of its own](a-restore-to-before-a-finished-wave.md).

A closing that timed out behind a dump, after the fence had moved, was taken for done: the policy was never made, and the history said nothing. The leader now remembers the relapse until a try succeeds.
`TestClosingOfARestoredSourceIsFinishedAfterItFailsHalfWay` cancels the first try at that point. It remembered only within its term, and [now keeps that on record](a-new-leader-left-a-closing-half-done.md).
