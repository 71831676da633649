# A later wave took over an earlier one's empty collection

**Found by** the tester of the operator's tools (a model).

**How it showed.** A finished wave had moved a queue, which was empty when the next wave started. That wave had another database's table of the same name, or mapped a table to that collection.
`start` took the live collection, locked its users out, and the gateway sent the queue's writes to the other table.

**Cause.** For the same collection, only the target's check that it has no documents stood in the way.

**Fix.** `check` and `start` refuse a table with the name or the collection of a moved one, as long as that collection exists. The built-in store now counts an empty one too.
The moved table itself may move again once it has been reopened: that is the one with its OID, in the database where the latest migration had it closed.

**Tests.** `TestEmptyCollectionOfAnEarlierWaveIsNotTakenOver`, `TestEmptyCollectionOfAnEarlierWaveStaysItsOwn`.

**Cost.** To repeat a finished rehearsal from a reloaded source, its collections must be dropped. Emptying them is no longer enough.
