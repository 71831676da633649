# A lost standby blocked the rollback under a false cause

**Found by** the tester who worked from public reports (a model).

**How it showed.** Under the failover setup the standby died. The rollback was refused, with words that a database had stopped answering and that it would go on by itself.

**Cause.** PostgreSQL holds the reader back for each slot in synchronized_standby_slots, and nothing looked at those.

**Fix.** At first the rehearsal only named the slot and printed the statement that lets go of it, as it still does for a live side. A closed side has nothing that the target lacks. So once the standby has been away for 15 s, the reader turns the slot's failover off and goes on. It turns it on again when the standby is back or the side is live. The 15 s keep a restart from costing the standby its copy of the slot.

The tester of this fix (a model) showed that a second, healthy standby then lost its copy too. So it now takes all of them being away.

**One of several.** The reader then streams a temporary copy of the slot, which the server holds back for nobody, and itself waits for the standbys that are there.
`pg_replication_slot_advance` cannot move the slot meanwhile, since it waits for the absent standby too. So the slot's own stream stays open, and gets the same reports. That also keeps it from timing out as idle, and lets the next reader end this one.
The slot frees no log until the standby is back, which is why the first way stays for when all are away. The test is `TestRollbackGoesAheadWithOneOfTwoStandbysAway`.

**Cost.** One query every 2 s under that setup. If that standby is promoted before it has caught up, the migration halts until `recopy`.

**Tests.** `TestRollbackGoesAheadWithoutAnAbsentStandby`, `TestRehearsalNamesTheAbsentStandbyThatHoldsTheLogBack`.
