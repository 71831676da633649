# A shard that was restored to the making of its roll was not noticed

**Found by** a run of the whole suite, in which `TestRestoredShardThatWasAddedAfterTheStartIsNoticed` waited a minute for a second copy.

**How it showed.** The restored shard of a standby was not copied again. The scrub reported its 1,000 old rows, which blocked the cutover.

**Cause.** Within 2 s of a shard's being added, Tidemark makes [a sharded collection to witness it](a-restored-shard-without-a-lane.md). For about 0.1 s of that, each shard holds back every call on the collection, and stores that it does.
A backup from that moment holds them back for good, so each roll call ran out of time. That refused every switch and `finish`, and was not taken for a loss: a live side went on serving.

**Wrong guess.** That the collection had no part on the new shard. It had one in 6 of 6 runs. Backups every 20 ms through its making then showed the cause.

**Fix.** There are two rolls, made one after the other and called side by side. A backup has at most one of them held back, and the other is then behind or missing, which shows the loss.
The check of the bookmarks no longer waits for the roll call. Once the loss is accepted, a roll whose first call gets no answer in 5 s is replaced.

**Not chosen.** Taking the silence for a loss: a chunk's move holds back calls in the same way, for as long as the config servers are away, so a healthy migration could halt.
Nor a read without a snapshot, which a deposed primary answers with old documents.

**Failed attempt.** With the two rolls alone, the end of the migration hung: MongoDB never finishes dropping the collection that is held back. A roll that takes no write for 5 s is now left in place.

**Test.** `TestShardThatIsRestoredToTheMakingOfItsRollIsNoticed`, for the making of each roll, through to the end of the migration. The first test took its backup at a moment that it left to chance. It now waits for the rolls.

**Left.** If no roll call came between the backup and the restore, nothing shows the restore, as for any such backup.

**Cost.** On a sharded cluster, one more small read every 2 s. With an added shard, twice the collections and writes. The second roll has a record of its own, so no format changed.
