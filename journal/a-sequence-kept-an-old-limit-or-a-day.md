# A sequence gave used numbers after a widening, or beside a date

**Found by** the tester of PostgreSQL (a model).

**How it showed.** After a rollback, inserts failed on duplicate keys. One key had been widened after the cutover and had passed 2³¹. Another's default added the day to the sequence's number.

**Cause.** The marks from before the widening kept the old type's limit, and the narrowest limit counted. The day was taken for a constant, as Tidemark's own session had it.

**Fix.** A column has the widest limits of its marks, and none once it is a `bigint` or `numeric`. A number whose default reads the clock is not taken apart, so `check` names it as it does any default that hides its sequence.

**What is left.** A clock that is read within a function of the user's is not seen.

**Cost.** Such a dated column needs `accept_lost`, or `waive` in a migration that is running.

**Tests.** `widened_sequence_test.go` in the connector.
