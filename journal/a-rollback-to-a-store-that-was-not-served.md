# A rollback went to a row store that the gateways refused

**Found by** the tester of the core (a model).

**How it showed.** With the target live and the migration paused, the row store was put back to a backup. It had lost only writes to a table outside the migration, and the gateways rightly refused it. `status` said both "Ready" and "Not served".
A rollback passed, and then no migrated table was served.

**Cause.** The leader asked for the marks of the live side, and of a standby only if that was a target with earlier waves. Replay had lost nothing, so no cursor showed the loss.

**Fix.** The leader checks the marks of every side that the gateways may use, at each look at the fences and again before a switch. The migration halts, and `recopy` takes the store back in.

**Test.** `TestNoRollbackToASourceThatIsNotServed`.

**Cost.** One more call to a standby row store every 2 s, and before a rollback.
