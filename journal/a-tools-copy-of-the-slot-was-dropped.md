# A tool's copy of the slot was dropped

**Found by** a tester (a model), from reading.

**How it showed.** A copy of the slot that was put on a standby, in the way that Patroni does for a permanent slot, was dropped at the next look. A failover would then have needed a new copy of everything.

**Cause.** Any slot on a standby that the server itself did not keep in step passed for a former primary's leftover.

**Fix.** A leftover is one that has not come past the last promotion. A copy that has yet to be moved on just after one can still be dropped once. Patroni itself was not run.

**Test.** `TestCopyOfTheSlotThatAToolKeepsOnAStandbyStays`.

**The first fix** asked where the timeline before the present one had ended, and so left the slot after a promotion that skipped a number, as a tester (a model) showed. `TestSlotIsFollowedThroughASwitchover` now skips one.
