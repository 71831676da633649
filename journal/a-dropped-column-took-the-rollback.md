# A dropped column took away the rollback

**The problem.** Dropping a column of an embedded table's `order_by`, or one that is mapped to a nested field, halted the table. While MongoDB was live, a rollback then had to wait until the column was added again.

**Cause.** The file's rule for the column stayed, and named a column that the table lacked. That was on purpose for a nested field: the codec passed over dropped fields only at the top of a document, and an `$unset` would leave an empty sub-document that no column reads.

| Option | Verdict |
|---|---|
| Refuse the `DROP` in the event trigger | It would need the mapping in PostgreSQL, and would not help before a cutover |
| Note the emptied sub-document as the dropped field | A column that is added again could not get its values back, since its dropped siblings would then be unknown fields |
| Note each field, and let the codec work out what is around it | Chosen |

The codec passes over the outermost part of a dropped path that holds no column, and the edit removes that same part. A sub-document's name counts as a field that has been used, so a new `jsonb` column cannot take it and read the old columns as its value.
A dropped column leaves `order_by`. Both sides sort the elements as they read them, so the stored order need not change until the copy that follows a rollback.

**Tests.** `TestNestedColumnsAreDroppedAsOthersAre` and `TestDroppedColumnOfAnOrderKeepsTheWayBack`. Without the change both wait in vain for the migration to be ready.
