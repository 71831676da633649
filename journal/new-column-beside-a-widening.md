# Rows replayed just after `ADD … DEFAULT now()` and a widening got a later time

Found by the tester of schema changes (a model).

**How it showed.** After a cutover, rows that were replayed in the seconds before the change was followed had another time than their documents stood for, and blocked the rollback.

**Cause.** Replay waits for the plan when a table has an unknown column with a value for old rows. The widening's rewrite erases that mark from the catalog.

**Fix.** It also waits when the unknown column has a default. A default that is dropped in the same transaction still goes unseen, and the sweep after the widening reports those rows.

**Test.** `TestRowsReplayedBesideANewColumnAndAWideningGetTheOldRowsValue`.

**Cost.** The table's lanes wait up to about 3 s for the change to be followed.
