# After a feed restarted, a refused row counted as a wrong version

**Found by** the design review (a model).

**How it showed.** A row that the standby could not hold went on record under `Was wrong`, which says that replay or the standby is at fault.
The feed had to restart between the refusal and the read-back.

**Cause.** A lane that starts again shows its follower what an earlier owner applied. Which rows were refused was only in that owner's memory.

**Fix.** The follower marks such a finding as inherited, and the leader drops it if the row's refusal is on record.
That record is exact: it is stored before the cursor passes the row, and stays until the key is found equal.

Two other ways were dropped. Excusing every inherited version would hide a real fault behind a crash.
Writing the row again to see whether it is refused would overwrite the evidence, and the cause of the refusal may have gone.

**Test.** `TestARowThatAnEarlierOwnerSawRefusedIsNotAWrongVersion`, with a real follower and leader. Rows that were not refused are still recorded.

**Cost.** The leader reads the queue of suspects once for each such finding.
