# Swapping two unique columns' names stalled the edit

Found by the tester of schema changes (a model).

**How it showed.** Two columns swapped names after a cutover, and kept their fields. After the rollback, the edit that should have renamed the fields never ended.

**Cause.** An edit tells an old document from a new one by its fields, which a swap leaves the same. It removed one of the two, and the unique index refused the second document without it.

**Fix.** A table in which one column gets another's field is copied again, as it already was for a swap before a cutover.

**Test.** `TestUniqueColumnsSwapTheirNames`.

**Cost.** That copy.
