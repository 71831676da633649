# A live side's rule is built before its predecessor is dropped

**Found by** the design review (a model). After a cutover, a unique constraint was renamed, lost its `NOT NULL`, or was swapped for a twin. The live MongoDB took duplicate payments, and the new index could then never be built.

**Cause.** The old index was dropped before the revision was decided, and the new one built after.

**Fix.** While the application may write, the revision only lists the old indexes in the roster. An index of the same form stays under its old name. A unique one that shares a field with a rule that is not built yet
stays until it is. Any other goes at once, since the index of a dropped column would refuse every second insert. A standby still drops first, as replay and the edits could not pass the old rule.

**Tests.** `TestLiveTargetKeepsARuleWhileItsIndexChanges` and `TestWorkUnderAnOldPlan/DropsNoRule`.

**Cost.** Until the new index is built the old, stricter one holds, and the collection carries both.
