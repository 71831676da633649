# A leader that woke after `finish` dropped a live unique index

**Found by** the tester of clients' records (a model), in a random run of waves.

**How it showed.** The leader was paused as it built a table's unique index. Another one cut over and finished. The first woke and dropped that index, and MongoDB took duplicates from then on.

**Cause.** A build that finds the gate in another generation takes its index for one in the way of a new copy. After `finish` there is no gate, which read as generation 0.

**Fix.** It drops its index only on a standby that has a gate for the table.

**Test.** `TestWorkUnderAnOldPlan`, in the case `DropsNoRuleAfterTheEnd`.

**Cost.** None.
