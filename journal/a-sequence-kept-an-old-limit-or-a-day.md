# A sequence gave used numbers after a widening, or beside a date

**Found by** the tester of PostgreSQL (a model).

**How it showed.** After a rollback, inserts failed on duplicate keys. One key had been widened after the cutover and had passed 2³¹. Another's default added the day to the sequence's number.

**Cause.** The marks from before the widening kept the old type's limit, and the narrowest limit counted. The day was taken for a constant, as Tidemark's own session had it.

**Fix.** A column has the widest limits of its marks, and none once it is a `bigint` or `numeric`. A default that adds the number to a multiple of the date is read by its remainder. A sequence can outgrow the factor, so the number is the one with that remainder nearest to the sequence.
At first `check` only named such a default as a risk, which it still does for any other use of the clock.

**What is left.** A clock that is read within a function of the user's is not seen. Nor are numbers over half the factor ahead of the sequence, once that has passed half of it.

**Cost.** Any other dated column needs `accept_lost`, or `waive` in a migration that is running.

**Tests.** `widened_sequence_test.go` in the connector.
