# `every_version` lost versions just after a unique index was dropped

**Found by** the tester of the core (a model).

**How it showed.** A unique index was dropped on PostgreSQL, and a row that it would have refused was at once written ten times. MongoDB got only the last version. Nothing halted, and `verify` and the cutover passed.

**Cause.** No log shows the drop, which the leader finds at its next look, within 3 s. Until then MongoDB refused the row, and replay passed its versions. The repair brought the latest.

**Fix.** Before replay passes a refused row of such a table, it asks the source for the table's unique indexes. If one of the plan's is gone or has changed, it stops there, and goes on under the next revision.

**Test.** `TestUniqueIndexThatHasJustBeenRelaxedCostsNoVersion` widens an index, and then drops it. It also checks that a row which is refused under a standing rule holds up no other.

**Cost.** Replay stands still until the leader's next look. Each batch with a refused row of such a table describes it once.

## The same index is made again

**How it showed.** If it was back before replay met the row, the source looked unchanged, and MongoDB kept its rule throughout. Replay that lagged also met such rows after MongoDB had built an index that was new.

**Fix.** The plan has the OID of each unique index of such a table. One with another OID counts as changed, so replay stops at the row, and the standby drops its own.
Before the standby builds an index of such a table, it waits until replay has passed all that the source has logged.

**Test.** `TestUniqueIndexThatIsDroppedAndMadeAgainCostsNoVersion`, with replay running and with it stopped. The second case fails without the wait.

**Cost.** `REINDEX CONCURRENTLY`, or a change of an indexed column's type, also gives a new OID. The standby then builds that index again, and a cutover waits for it. A live target keeps its own.
A table's copy still builds its indexes as it ends, so every version is kept only from then on.
