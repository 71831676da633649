# What an ended migration left in the way

## A renamed table blocked the next wave

**Found by** the tester of the operator's tools (a model). A finished wave's closed table was renamed, so `exclude_tables` no longer named it. It counted as a new table that cannot join, which blocks a cutover, and no command could leave it out.

Such a table has nothing to move, so it now blocks nothing. Test: `TestFinishedWavesTableIsRenamedDuringTheNext`.

## A failover brought the slot back

**Found by** the tester of the clients' record (a model). A standby that was promoted just after `abort` or `finish` had yet to drop its copy of the slot, which then held the new primary's log for good.

Waiting for the standbys would delay the end by up to 30 s, and miss one that is down. So the leader drops the slot again every 15 s until the next `start`, at the cost of one connection each time. Test: `TestSlotThatComesBackAfterTheEndIsDropped`.
