# `repair` makes no headway once one page of keys fills the store of kept rows

**Suspected by** a tester of the operator's tools (a model), as a loss of last copies.

**How it showed.** On PostgreSQL and MongoDB, 900 rows of 1 MB were changed on the live side with nothing in the log. Nothing was lost: `repair` kept 498, mended none, and refused, naming `kept --discard`. After that it did the same again.

**Cause.** No key of a page was repaired until all its rows were kept, and a discard forgets which were.

**Fix.** When the store fills, `repair` mends the keys whose rows are stored, waits for their verdicts, and then refuses as before.

**Test.** `TestRepairMakesHeadwayThoughOnePageFillsTheStore`, in memory and with a store that one batch fills. The run on real servers takes over four minutes, and was not repeated.

**Cost.** The rows of the lookup in which the store filled are not mended in that run, so some of them are kept a second time after the discard.
