# Replay kept an index build from ending

**Found by** a run of the whole suite on a loaded machine.

**How it showed.** `TestUniqueValuesAndShardKeysChangeInBothDirections` waited 45 s for the indexes of 2,000 rows, with no error. Pinned to four shared cores, the build on its 40 busiest rows took 14 to 20 s.
With each commit delayed by 100 ms, and no load, a copy of 1,000 rows had not ended after a minute.

**Cause.** A build needs its collection to itself to end. MongoDB 8.3 waits about 10 ms for that, lets the others in, and tries again: its log had "Unable to acquire locks for commit within deadline" 1,144 times in 19 s.
On a busy table the lanes' transactions overlap, and on a slow or distant server one of them always has more than 10 ms to go.

**Fix.** While a build on a standby lasts, Tidemark asks for the collection every 2 s, with a drop of an index that does not exist. That waits for the open transactions and turns new ones away, and the build ends in the gap.
The lanes can come back first, and then it takes another gap. On the same four cores the build made 91 such tries in one run, and none in another.

**Test.** `TestIndexIsBuiltOnATableThatReplayKeepsBusy`.

**Cost.** Throughout such a build, replay to its collection pauses every 2 s for as long as its open transactions take, and for a second at most.

A live target [has the same fault](the-application-kept-an-index-build-out.md), and gets its gaps more sparingly.
