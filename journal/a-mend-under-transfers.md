# A mend under transfers left a replica wrong for good

**Found by** the tester of the built-in engines' fixes (a model).

**How it showed.** A document shard's follower had silently lost accounts that transfers kept using. After the mend it lacked one transfer, and every scrub passed.
With another replica down those accounts got no answer. Once it led and refilled a peer, the shard served balances that lacked acknowledged transfers.

**Cause.** A mend copied documents and sums, but not the intents that were pending at that command. The replica had refused its part, so the commit found nothing to settle. Its sum then agreed with its own documents.

**Fix.** The last step of a mend also takes the other replica's intents and decisions, in the same atomic write as its sums. Whatever still differs is then a collection whose documents miss their sum, which the next scrub reports.

**Tests.** `TestMendTakesTheTransfersThatAreUnderWay` and `TestMendLeavesTheIntentsDecisionsAndLocksOfTheOtherReplica`, which both failed before.

**Cost.** That step carries all of the shard's intents and decisions, in a new field of `PinnedReply`.

**A replica that an earlier program's mend had left so** passed its scrubs still. A pass that finds nothing now ends by comparing the collections' sums with a peer's, at one command.
A collection is reported, and then mended, if both peers differ and both are sound. `TestReplicaThatDiffersUnderGoodSumsIsReported` failed before. It costs each replica one log entry a pass.
Comparing once in each run was the first try, and missed a replica that went wrong after its first pass.
