# A call of the Node.js client hung on a frozen shard

**Found by** a tester (a model).

**How it showed.** With a shard's primary frozen, a call with a limit of 30 s had no answer after 100 s.

**Cause.** Its only limit was the driver's `timeoutMS`, which version 7.10 ignores.

**Fix.** The client's own calls have `maxTimeMS`, and its commit `maxCommitTimeMS`. An abort goes on in the background after 500 ms. Work that makes no further call for 10 s is given up, which is safe since [it can then send nothing](the-node-client-committed-part-of-a-failed-transaction.md), and its next try has the whole timeout.

**Test.** None freezes a shard under this client. The tester's script was run again.

**Cost.** Work that pauses for over 10 s on MongoDB runs twice.
