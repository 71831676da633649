# Each new partition restarted the comparison before a `recopy`

**Found by** the tester of the core (a model). It came with the fix that made every new partition a revision of the plan.

**How it showed.** With a partition made every 8 s, the `recopy` of another table had copied nothing after 240 s.

**Cause.** A revision starts each job again, and the comparison that keeps differing rows had no position.

**Fix.** The leader remembers how far each comparison has got. It stores a step's rows before it moves on, and does not move past a row that is a last copy.

**Cost.** Kept rows are stored in smaller batches. A new leader still begins the comparison again.

**Test.** `TestRecopyGetsPastItsComparisonWhilePartitionsKeepComing`.
