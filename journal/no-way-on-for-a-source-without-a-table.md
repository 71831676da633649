# A row store that lacked a table had no way on under another halt

**Found by** a tester of the fixes (a model).

**How it showed.** After a cutover, both built-in stores went back to a backup from before a table joined. `recopy` said to create the table again, the gateway refused that since the store was not served, and `accept-loss` said to run `recopy`.
The application stayed down. An emptied source after a halt over `max_retained_log` met the same circle.

**Cause.** `recopy` made the missing tables only if the halt was for the source's loss, and only one halt is kept.

**Fix.** It makes them whenever the row store stands by. That store never drops a table, so one that is missing has been lost.

**Test.** `TestRecopyGoesOnWhenBothStoresGoBackToBeforeATableJoined`.

**Cost.** One refused command for each table in a whole `recopy` after a cutover.
