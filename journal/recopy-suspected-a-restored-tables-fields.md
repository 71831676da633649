# `recopy` suspected a restored table's fields

**Found by** a tester (a model), from reading.

**How it showed.** PostgreSQL was restored, a missing column was added again, and another was widened. `recopy --accept-loss` for that table then refused every column that came after a dropped one, and advised removing values from the live target.

**Cause.** A restored table's columns are paired by name, by leaving out their numbers. That looked like a plan of an early release, for which any gap in the numbers is suspect.

**Fix.** The suspicion is kept for such plans, and for tables that were made again. A field that is known to have been another column's is still refused.

**Test.** `TestRestoredTableThatOnceLostAColumnIsRecopiedWithoutSuspicion`.
