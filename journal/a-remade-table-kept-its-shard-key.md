# A table that was made again kept its old shard key

**Found by** the tester of the core (a model).

**How it showed.** A table was dropped, left out with `recopy`, and made again with a unique column. Its copy halted, since the index could not be built on the old collection.

**Cause.** The wipe of a table that leaves runs under the next job's number. The next job was the new table's copy, which so took its own wipe for done, and with it the new sharding.

**Fix.** The wipe uses that number up.

**Cost.** None.

**Test.** `TestTableThatIsMadeAgainGetsAShardKeyOfItsOwn`.
