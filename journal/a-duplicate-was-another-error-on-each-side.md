# A duplicate was another error on each side

**Found by** a tester (a model).

**How it showed.** `ValueTaken` came only from claims. Otherwise the caller got 23505 or 11000.

**Cause.** Nothing translated them.

**Fix.** `insert`, `update`, `once` and PostgreSQL's commit give `ValueTaken`, with the driver's error as its cause. MongoDB has ended the transaction by then, so work that goes on is no longer retried for 30 s. Work that catches it and returns gets it again on either side, and no commit is sent. The first fix missed that on PostgreSQL, which the clients' drill showed.

**Test.** `TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters`, the story of a duplicate.

**Cost.** In Node.js and Python a handler for the driver's error must look for `ValueTaken` instead.
