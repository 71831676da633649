# Families get the rules that flat tables had gained

**Problem.** Embedding, claims and shapes were built beside v0.6.0, which meanwhile taught flat tables to keep what a write does not name, and to spare old rows. A user's trial on Medusa's schema found three more gaps.
The compiler showed none of this. We found the first kind by reading each of the release's fixes against the new code.

| Gap | What we did | What we did not |
|---|---|---|
| A gateway write merged its row into the stored document, and so would have kept old receipts and written out nulls | The merge ends as a new document does | |
| A write of one child made the whole array again, which respelled its siblings and, after `finish`, could not read a field that a driver had added | Elements are paired by key, and each is merged as a document is. That also lets a child ignore fields, such as Mongoose's `_id` | A positional update for each child. It cannot serve a deferred foreign key, or several ops that must be judged together |
| A new column with a default on a child halted a live target, and blocked the rollback | The child's column is unfilled or withheld as a flat one is. An edit names the arrays that lead to it, and MongoDB's array filters find the elements that lack the field | Copying the family again after the rollback, which costs the whole table. |
| A child's renamed or dropped column halted a live target, and blocked the rollback until it was undone | The elements keep their fields, as a flat table's documents do, and `order_by` follows the rename. After a rollback the family is copied again, as it always was for such a change | Moving the fields in place. `$rename` does not reach into an array, so it needs a pipeline that makes every level again. It was not built, and the copy delays only the next cutover |
| With `_id` ignored, Mongoose's `deleteOne` of a copied child was acknowledged and removed nothing. It pulls by an `_id` that it made up while reading | The manual says to declare children with `{_id: false}`, which was tried and works | Giving each copied child an `_id`. It would be a value that no row has, which every write of an array by replay would have to keep |
| A parcel of the spool knew only a root's columns, so a child's new column would have shifted the rows embedded in that child | A parcel has the shape of every level | |
| A root with children could have no claims | Its claims are those of any table. Only the gateway had skipped them | Claims for a child's rules |
| Validators are now strict, so one old child that broke a `NOT VALID` check would freeze its family | The check falls to the application, as every such check now does | Listing the old children in the validator. A fingerprint of a whole family changes with every sibling |

A plain `$[]` was the first idea for the edit. MongoDB fails such a path where an array is missing, which a driver may leave out, so each level has a filter of its own.

## Claims are not a default

`init` wrote `claims: true` for each whole table of 32 GiB, and `check` refused one until the file had decided. In the trial, Mongoose's `create` and an unchanged `replaceOne` were then refused, and the duty outlasts `finish`.
Now `check` only warns, as v0.6.0 did. It first offers to shard on the business key, where one column is in every unique index and the primary key is a UUID or text. That gives up only the comparison of random keys between shards.
An integer key gets no such offer, since after a cutover the application makes those itself.

None of this was timed. **Tests.** `family_columns_test.go` in `test/realdb`, `TestWriteOfAnEmbeddedRowChangesNothingBesideIt`, `TestOverwriteRenewsReceiptsAndLeavesOutNulls`, `TestStoredFamilyIsReadUnderItsTablesAsTheyAreNow`.
