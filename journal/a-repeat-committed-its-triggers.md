# A repeat with `once` debited the account again

**Found by** a tester (a model).

**How it showed.** A `BEFORE INSERT` trigger debited an account. The second call said `repeated` and added no row, and the balance went 100, 70, 40.

**Cause.** `ON CONFLICT DO NOTHING` runs those triggers before it meets the key, and the try was then committed.

**Fix.** The row of `once` is a transaction's first write. So if the insert writes nothing or is refused, the client rolls back with `ROLLBACK AND CHAIN` and looks for the key. If that is there the call is a repeat, even though a trigger now says "insufficient funds". If not, the call fails. That also ends a false `repeated` where a trigger dropped the row.

A savepoint would cost every payment a subtransaction. Looking first would cost it a round trip, and miss a rival that has yet to commit.

**Test.** `TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters`, the story of a repeat.

**Cost.** One more round trip for a repeat, and none for a first call.
