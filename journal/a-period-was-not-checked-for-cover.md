# A period was checked for overlap, and not for cover

**Found by** a reader of the manual (a model).

**How it showed.** The manual admitted that a rollback lets through a row whose `PERIOD` its parents only overlap.

**Cause.** Replay checked a temporal foreign key by its operators alone, and the last of those is an overlap.

**Fix.** The parents' ranges are added up with `range_agg`, as PostgreSQL does.

**Cost.** None for other foreign keys.

**Test.** `TestPeriodOfAForeignKeyHasToBeCovered`.
