# A restored shard lost its half of a transfer, and was served

**Found by** the developers (models), who had written it down as a limit.

**How it showed.** A shard was backed up between a transfer's commit and its settling. No gateway called it again, so the latest mark of it was one that the backup holds. A restore then leaves an intent whose commit the decider has forgotten.

**Cause.** The mark that an acknowledged transfer leaves is that of its intent. Settling goes on in the background, and left none.

**Fix.** A quarter of a second after its last transfer on a shard, a gateway waits until the shard's intents are settled, and takes a mark. The restore is then noticed as any other is, and the shard is not served.

**Test.** `TestShardThatIsPutBackToTheMiddleOfATransferIsNotServed`.

**Cost.** Two small reads from a gateway to a shard each time that its transfers there pause.
