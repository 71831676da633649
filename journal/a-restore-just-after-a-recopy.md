# A restore just after a `recopy`

**Found by** the tester of restores (a model), and the developer who reran that case.

**How it showed.** `recopy` was accepted while the live MongoDB was down. It came back from a backup, nothing halted, and the sweep deleted PostgreSQL's last copies.

**Fixed** by [the look at the live side's history](the-way-on-destroyed-the-last-copy.md) that `recopy` now takes first. It refuses if it cannot see.

**Still open.** The restore may come after `recopy` has been accepted, and before replay's first batch, which a pause puts off for as long as it lasts.
The new cursors have no batch, so nothing is compared with the bookmark. `TestRestoreJustAfterARecopyHalts` is expected to fail.

**Not tried.** Have the reset move the bookmark to the new cursors and count them as applied, and check the history once more before it sets them.
