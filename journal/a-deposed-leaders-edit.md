# MongoDB refuses work under an old plan

**Found by** the design review (a model). The leader was paused while it removed a dropped column's field. The column was added again and filled. The leader woke and removed 27,000 values, under a clean `verify`.
Paused before a drop of an index, it dropped its successor's index of the same name from the live side.

**Cause.** Schema work named the migration and the fence, and no revision of the plan, so the store had nothing to refuse it by.

**Fix.** The state holds the latest revision that anyone has worked under. The first transaction with a later one stores it and runs a barrier, and every guarded transaction refuses an earlier one.
A drop cannot be in a transaction. So an index's name is first given up in the table's roster, which is, and a name that is given up is never used again. The leader drops what a late build makes under such a name.

**Not chosen.** Storing the revision in `Reshape`, which runs before the decision. A decision that then failed would have left the store refusing the only plan there is.
Putting the revision into every index's name is not enough either: MongoDB refuses a second index of the same form, so a later plan would adopt the one that a late drop is aimed at.

**Tests.** `TestWorkUnderAnOldPlan`: `EditsNothing`, `DropsNoRule`, `LeavesNoIndex` and `GoesOnFromOlderRecords`.

**Cost.** Two writes of the state and a barrier for each revision, and none for a batch. An index that changes its form gets a new name, `NAME.v2`.
