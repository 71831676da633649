# A null sub-document stopped fills and edits

**Found by** the tester of the core (a model).

**How it showed.** A column with a default was mapped to `meta.ref`, and after the cutover a driver wrote `meta: null`. A unique index on the column was then never built, and the target took a duplicate. After a rollback, the next edit was tried for ever and no cutover was possible.

**Cause.** The validator and the decoder take a null sub-document for an absent one, but MongoDB's `$set` and `$rename` create no field in a null.

**Fix.** A fill or an edit first removes the null sub-documents above its field, in the same transaction. The document reads as the same row.

Replay of an update with an unchanged large value to such a document was tried too, with and without `every_version`. It reached the target, so replay is as it was.

**Test.** `TestNullSubDocuments`.

**Cost.** One more update for each level above a nested field, in each batch of a fill or an edit.
