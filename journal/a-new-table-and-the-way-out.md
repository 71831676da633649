# A new table tore payments in silence, or closed the way out of a dead target

**Found by** a tester of the operator's tools (a model), as two bugs.

**How it showed.** A table that was made after the cutover had not joined, and payments wrote it along with the accounts. `rollback --without-target` opened PostgreSQL with the debits and no refunds, the list showed half of each transaction as whole, and `--apply` made more halves. A table that had joined in a `pause` did the opposite: its sweep needed MongoDB, so the rollback was refused for good.

**Cause.** The blocker for new collections lived only in the leader's memory, and this rollback did not ask for it. A table's job or halt stopped the rollback with no flag to pass it.

**Fix.** Both are one case: the source lacks some writes of one table. The rollback is refused until `--accept-loss` names each. It learns of them in three ways:

- The source's catalog has the tables that have not joined, even one that is too new for the leader to have seen.
- The state has the collections with no table, as last seen.
- The state's jobs and halts name their tables.

When the target is back, the list names those that have documents, and any collection that nobody had seen. It is then incomplete, so nothing is applied, and the target is not written to before `dismiss`.

**Cost.** One reading of the catalog before that rollback. The state has three more fields, and its version stays. A new table that nobody has written needs the flag too, since only the target could tell.

**What is left.** A collection with no table, whose first document came within about 3 s of the target's death, is named only by the list.

**Test.** `TestRollbackWithoutTheTargetNamesEachTableWhoseWritesTheSourceLacks`.
