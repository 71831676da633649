# A restore just after a `recopy`

**Found by** the tester of restores (a model), and the developer who reran that case.

**How it showed.** `recopy` was accepted while the live MongoDB was down. It came back from a backup, nothing halted, and the sweep deleted PostgreSQL's last copies.

**Fixed** by [the look at the live side's history](the-way-on-destroyed-the-last-copy.md) that `recopy` now takes first. It refuses if it cannot see.

**What that left.** The restore could come after `recopy` had been accepted, and before replay's first batch, which a pause puts off for as long as it lasts.
The new cursors had no batch, so nothing was compared with the bookmark.

**Fix.** `recopy` puts the live side's bookmark in the state, where it stays until the next switch. The reset, the readers, the leader's look and a second `recopy` all require it.

**Not chosen.** Marking the new cursors as applied. That leaves out the time before the reset, which waits for both sides.

**Tests.** `TestRestoreJustAfterARecopyHalts` and `TestRestoreBetweenTwoRecopiesHasToBeAcceptedByName`.

**Cost.** Three more reads of the live side in a `recopy`.
