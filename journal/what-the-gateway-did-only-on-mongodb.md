# The gateway kept three rules on MongoDB, and not on the document store

**Found by** the tester of the core and the connectors (a model), in migrations from PostgreSQL to the built-in document store.

| How it showed, after a cutover | Fix | Test |
|---|---|---|
| A column was added with the default 100. A `get` gave 100, and an `add` of 1 gave 1, which PostgreSQL kept | An increment carries what a missing field stands for | `TestAddCountsOnWhatAMissingFieldStandsFor` |
| An `add` to an excluded column stored a field that no column has, so that the row could not be read. An `update` to null was acknowledged and dropped | Both are refused | `TestWriteOfAnExcludedColumnIsRefused` |
| A generated value stayed when its input changed, and a `put` erased a right one | The write carries rules that name each such value's fields and inputs, and the shard follows them | `TestGeneratedValueStaysUntilItsInputChanges` |

**Cause.** On MongoDB the gateway reads the row and computes the next. A shard of the document store edits the document itself, and knows no columns.

**Cost.** A `put` to a table with a generated column reads the old document. One of a new key then waits for a second replica, as an insert does.
