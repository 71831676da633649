# A mend under transfers left a replica wrong for good

**Found by** the tester of the built-in engines' fixes (a model).

**How it showed.** A document shard's follower had silently lost accounts that transfers kept using. After the mend it lacked one transfer, and every scrub passed.
With another replica down those accounts got no answer. Once it led and refilled a peer, the shard served balances that lacked acknowledged transfers.

**Cause.** A mend copied documents and sums, but not the intents that were pending at that command. The replica had refused its part, so the commit found nothing to settle. Its sum then agreed with its own documents.

**Fix.** The last step of a mend also takes the other replica's intents and decisions, in the same atomic write as its sums. Whatever still differs is then a collection whose documents miss their sum, which the next scrub reports.

**Tests.** `TestMendTakesTheTransfersThatAreUnderWay` and `TestMendLeavesTheIntentsDecisionsAndLocksOfTheOtherReplica`, which both failed before.

**Cost.** That step carries all of the shard's intents and decisions, in a new field of `PinnedReply`.

**Not covered.** A replica that an earlier program's mend has left so passes its scrubs still. Starting it with an empty folder while another leads refills it.
`TestReplicaThatDiffersUnderGoodSumsIsReported`, expected to fail, shows it. No fix was tried: it needs a comparison of all three replicas that the scrub can report. Such a replica gives way if it is elected and both peers differ from it.
