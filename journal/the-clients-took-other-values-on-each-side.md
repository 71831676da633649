# The clients took other values on each side

**Found by** a tester (a model).

**How it showed.** `"true"` for a boolean and a date for a text failed only after the cutover. `1.5` for `money` and `[[]]` for an array were acknowledged there, and became drift. Python's `1.0` in `jsonb` came back as `1`.

**Cause.** What a client did not know it left to the side, and PostgreSQL reads more than the validator does.

**Fix.** Each client turns a value into its column's type, or refuses it, before a side sees it. One suite, kept as data in `test/realdb/testdata/conformance.yaml`, runs against all three on both sides, and compares the rows after a rollback.

**Test.** `TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters`. Python's `1.0` has no case, since JSON cannot tell the other two languages of it.

**Cost.** Python's `timedelta` and other objects that only a PostgreSQL driver reads are refused at once. A MongoDB call without `tx.session` is still outside the transaction, which no client can see.
