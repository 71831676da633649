# A restored standby's old index halted its copy

**Found by** the tester of the operator's tools (a model).

**How it showed.** An indexed column was renamed, and the standby MongoDB was restored to before that. The new copy halted with "the collection has another index of that name", and `recopy` did not help.

**Cause.** The old index was dropped when the rename was followed, and its name given up in the collection's roster. The restore undid both, and a wipe drops only unique indexes.

**Fix.** A wipe lists in the roster each index that has a planned name and other fields. It is then given up like any other, so a late call of an old plan cannot drop its successor.

**Cost.** One more listing of indexes for each wipe. An administrator's own index of that very name on a standby is dropped too, unless [it was there before the planned one](indexes-for-queries.md#a-second-trial).

**Test.** `TestStandbyThatIsRestoredToBeforeARenameGetsItsIndexesAgain`.
