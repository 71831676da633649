# A commit that PostgreSQL had refused was reported as unknown

**Found by** a tester (a model).

**How it showed.** A deferred trigger refused an entry with the application's own SQLSTATE. The clients said `OutcomeUnknown`, and with `once` first ran the work again for 30 s.

**Cause.** They listed the states that refuse a commit, and a trigger can raise any.

**Fix.** They list the states that leave it in doubt: none, a lost connection, and a server that is failing.

Three small finds came with it. The Go client took a proxy's 502 for `invalid`, and now takes it for a lost gateway. A panic in the work of `mongotx` now frees its locks, which has no test. A number or a UUID that PostgreSQL fills into a `numeric(12,2)` or a `char(40)` is now read back.

**Tests.** `TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters`, `TestAProxysFailureIsNoRefusal`.

**Cost.** None.
