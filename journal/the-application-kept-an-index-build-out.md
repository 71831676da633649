# The application's transactions kept an index from being built

**Found by** a reading (by a model) of [the same fault on a standby](replay-kept-an-index-build-from-ending.md).

**How it showed.** After a cutover, eight clients ran transactions of 100 to 200 ms on a collection of 100 documents. An index that was made on PostgreSQL had not begun to be built after 25 s.
Meanwhile about two in five of the transactions' tries failed, and were sent again.

**Cause.** MongoDB 8.3 needs the collection to itself to begin a build and to end it. It waits 10 ms for that, and tries again at once, without end. Each try turns away the transactions that come.

**Fix.** Every 2 s Tidemark looks whether the build's thread is waiting for a lock. Only then does it ask for the collection as it does on a standby, for a second at most.
If some open transaction lasts longer than that second, it asks for 0.1 s. The build for a table that joins a live side had no gaps at all, and now has these.

**Test.** `TestIndexIsBuiltOnATableThatTheApplicationKeepsBusy`. It also checks that a build which waits for no lock holds nobody up.

**Wrong turns.** `$currentOp` lists the waiting thread only with `idleConnections`: without it, 24 looks in a row found none.
A first test with eight clients passed without the fix, since they now and then left a gap by chance. Its one client now ends a transaction only once the next has begun, or has been turned away for 600 ms.

**Cost.** While a build is kept out, the collection's writes wait every 2 to 3 s until its open transactions have ended, and for a second at most.

**Not covered.** Transactions that overlap and each last over a second still keep a build out, as they do with no Tidemark. A gap for them would hold the application up for as long as they last.
`TestIndexIsBuiltBesideLongTransactionsThatOverlap` is expected to fail.
