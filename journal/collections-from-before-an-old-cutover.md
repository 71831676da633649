# After an upgrade, old collections blocked the rollback as new

**Found by** the tester of the operator's tools (a model).

**How it showed.** v0.2.0 cut over beside a collection that was not migrated. After the upgrade the rollback was refused, because that collection "was made after the cutover". A cutover by v0.3.0 does not show this, on a replica set or sharded, also when it is killed in a switch.

**Cause.** v0.2.0 did not note which collections were there.

**Fix.** The refusal stays, and now says that the collection may be new and why that is not known. Taking all that is there at the upgrade for old would silently leave behind one that is new. `tidemark leave` is the way on.

**Test.** `TestACutoverThatNotedNoCollectionsIsKnownAsSuch`.

**Cost.** None.
