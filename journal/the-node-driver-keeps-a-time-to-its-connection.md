# The Node.js client read an old snapshot, since its driver keeps a time to one connection

**Found by** CI, once, in `TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters`.

**How it showed.** With two routers and no fault, the Node.js client inserted a row. Its next call updated that row, matched nothing, and committed.

**Cause.** The fix in [a-client-read-an-old-snapshot.md](a-client-read-an-old-snapshot.md) reads each shard first, and counts on the driver to pass the reply's time on to whichever router takes the snapshot. The Go and Python drivers send the latest time that the whole client has heard. The Node.js driver (7.10.1, `prepareCommand` in `cmap/connection.ts`) sends only the connection's, or the session's if that is later. The read has a session of its own. So when the transaction went to the other router, that router learned nothing from the read.

The earlier test gave each client one router. With two, the way back keeps both routers informed, which we take to be why the conformance test had always passed.

**Fix.** The client keeps the latest time that a read has returned, and gives it to each try's session. It sets the session's operation time too, since the driver withholds a session's cluster time from a connection that has heard none. No test forces that case. The manual's rule for plain drivers now says to read in the same session, where it said on the same client.

**The same mistake elsewhere.** We read the other two drivers. Both keep one time for the client, and both clients pass the test unchanged. The Go client goes through `mongotx`. The gateway writes its note and runs its transactions on one Go client. That was read, and not tested here.

**Test.** `TestEachClientTakesThePresentFromOneRouterToAnother` has one router refuse the callers' updates and the other their reads. So a try gets through only by reading through the first and updating through the second. Without the fix, 7 of Node's 10 calls found no row. The gateway's own calls still reach the second router about every 250 ms.

Its first form failed only 1 call in 10. It made a single write before each call, and the quiet router's time was often past that write's already, since each shard counts its own ticks. It now makes 40 writes first. Giving Tidemark only one router does not work: `start` refuses that.

**Cost.** No further round trip. Not timed.

**Still open.** A login that may not read a table gets no time from it. In Node.js it may then miss even its own last write.
