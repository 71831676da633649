# `recopy` deleted the only copy of excluded values

**Found by** the developers (models), by reading.

**How it showed.** MongoDB was live, and PostgreSQL had a row that it lacked and that no sweep had found. `recopy` kept the row with null in its excluded column, and deleted it.

**Cause.** `repair` refuses such a row, and so does `recopy` over known drift. [The reading before its sweep](a-recopy-over-damage-nobody-had-found.md) did not.

**Fix.** That reading now counts the rows with excluded columns that have no document. It waits for replay, and leaves out those whose deletion replay has applied or noted.
If any remain, the job halts before its sweep and names one. It goes on once they have documents, or after `--accept-loss TABLE`.

**Considered.** Keeping the excluded values. They would leave PostgreSQL, which is what the exclusion forbids.

**Tests.** `TestRecopyDeletesNoExcludedValueUnasked`, and `TestRecopyTakesTheApplicationsDeletionsOfRowsWithExcludedValues` for the healthy case.

**Cost.** A deletion that MongoDB's log no longer shows looks the same, and so does one from between a restored source's backup and the cutover. In a table with excluded columns each now needs `--accept-loss`.
