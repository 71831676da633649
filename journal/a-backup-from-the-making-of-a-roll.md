# A shard that is restored to the making of its roll is not noticed

This bug is still open. **Found by** a run of the whole suite, in which `TestRestoredShardThatWasAddedAfterTheStartIsNoticed` waited a minute for a second copy.

**How it showed.** The restored shard of a standby was not copied again. The scrub reported its 1,000 old rows, which blocked the cutover.

**Cause.** Within 2 s of a shard's being added, Tidemark makes [a sharded collection to witness it](a-restored-shard-without-a-lane.md). For about 0.1 s of that, each shard holds back every call on the collection, and stores that it does.
A backup from that moment holds them back for good, so each roll call runs out of time. That refuses every switch and `finish`, and is not taken for a loss: a live side goes on serving.

**Wrong guess.** That the collection had no part on the new shard. It had one in 6 of 6 runs. Backups every 20 ms through its making then showed the cause.

**Fix.** None was built. A chunk's move holds back calls in the same way, for as long as the config servers are away, so taking the silence for a loss could halt a healthy migration.

**Test,** expected to fail: `TestShardThatIsRestoredToTheMakingOfItsRollIsNoticed`. The first test took its backup at a moment that it left to chance. It now waits for the roll.
