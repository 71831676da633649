# The gateway gave untrue refusals on PostgreSQL

**Found by** the tester of clients' records and the tester of PostgreSQL (both models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Reads got `forbidden` in 15 of 15 cutovers | A read takes its snapshot, and then waits for the close. It saw the old fence and the new grants | A read that is forbidden is tried once more, with a new snapshot | `TestReadThatWaitsForTheCloseIsRefusedByTheFence` |
| Sound requests got `invalid` while a change of a column was followed | A table that differed from the plan counted as bad input | In a migration it is `unavailable`, so the gateway holds the request until the plan follows | `TestRefusalSaysTrulyWhetherItWillPass` |
| A table with a rule gave a retryable `unavailable` for ever | 0A000 had no class | It is `invalid`, with the server's words | The same |
| An update that a trigger skipped gave `not_found` | "No row returned" was read as "no row" | A second try reads the key beside the write. It succeeds if the row is as asked, and is otherwise `invalid` | `TestWriteThatATriggerSkipsSucceedsOnlyIfTheRowIsAsAsked` |

The last had a worse twin: an insert that a trigger dropped gave `exists`, which tells a client that its payment was applied.

The tester of these fixes (a model) found two more. A `BEFORE INSERT` trigger refused a resent payment before the insert met its key, so the second try now reads the key first (`TestResentInsertMeetsItsKeyBeforeAnyTrigger`).
And a delete that a trigger skipped returned no row. It now returns the row that stays, since refusing it would turn away soft deletes (`TestDeleteThatATriggerSkipsReturnsTheRowThatStays`).

For the first, taking the advisory lock without waiting was considered. It leaves a gap between the snapshot and the lock. Locking the fence's row would make every read a write.

**Cost.** On PostgreSQL, a transaction that ends in `exists` or `not_found`, an insert that ends in `invalid`, and a read that ends in `forbidden`, runs twice. Each delete is followed by a read of its key, in the same round trip.
