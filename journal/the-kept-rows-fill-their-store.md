# `repair` makes no headway once one page of keys fills the store of kept rows

**Suspected by** a tester of the operator's tools (a model), as a loss of last copies.

**How it showed.** On PostgreSQL and MongoDB, 900 rows of 1 MB were changed on the live side with nothing in the log. Nothing was lost: `repair` kept 498, mended none, and refused, naming `kept --discard`. After that it did the same again.

**Likely cause.** No key of a page is repaired until all its rows are kept, and a discard forgets which were.

**Still open.** No fix was tried. The keys whose rows have been stored should be repaired before the refusal. The run takes over four minutes, and no test shows it.
