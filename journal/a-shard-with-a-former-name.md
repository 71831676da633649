# A new shard passed for a removed one of its name

**Found by** the tester of the fixes to MongoDB (a model).

**How it showed.** A standby's shard was drained and removed, and an empty one was later added under its name. A gap went on record, which refused `finish`.

**Cause.** [The landmark](what-the-record-of-foreign-writes-missed.md) kept the removed shard's entry, so the new one was asked for the old one's write.
The test of that fix showed the same mistake in the rolls, where it was older: the new shard counted as enrolled, and so got no document that would show its restore.

**Fix.** Both forget a shard's name once it has gone.

**Cost.** One write of each after a removal.

**What is left.** If no node looks between the removal and the addition, the gap still goes on record. If none looks from the start of the draining on, the new shard still gets no witness.

**Test.** `TestNewShardIsNotAskedForItsNamesakesLandmark`.
