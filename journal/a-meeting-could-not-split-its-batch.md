# A meeting of lanes could not split its batch

**Found by** a reading of the code, as a lead. It was shown on the in-memory sides, and not on a real server.

**How it showed.** Two rows swapped a unique value among more writes than the standby takes in one commit. The feed ended with "the transaction is too large", and the next would have met again.

**Cause.** A lane that is alone cuts such a batch. In a meeting it must reach the goal in one commit, its own or the joint one, since only there do all the rows fit together.

**Fix.** The lane then goes to the goal alone, in as many pieces as it takes. A row that collides on the way is put on record and repaired, as it already was where a lane had too many versions of one key.
A lane's own share is also withdrawn and cut if it fails for all of its time.

**Test.** `TestAMeetingThatIsTooLargeForOneCommitGoesOnInPieces`, which failed before.

**Left.** A joint batch that only times out is still sent again whole.
