# A restored MongoDB serves one column's values as another's

**Found by** the review of the manual (a model), which had it among the databases' own limits. It is Tidemark that gives a field to another column, so it is Tidemark's.

**How it shows.** Column `a` is renamed to `b`, and a new `a` is added. MongoDB, or one shard, is then restored to before that, and a plain driver reads `b`'s values from the field `a`.

**The first fix** had any leader close such a target. That left the seconds before a leader reaches it.

| Way to end the rest | Outcome |
|---|---|
| Have the backup refuse by itself | Not possible. It was taken while the target was live, and holds nothing of what came later |
| Give the new column another field, unasked | Not built. The application finds a field by its column's name, and would read nothing there |
| **Halt the table until the operator names a fresh field** | Only a backup from a live target is open, so this begins with the first cutover. An ordinary rename is followed as before |

No other column gets a field that has moved after the target has been live. The file of a running migration cannot be edited, so `recopy --field` names the fresh one.
It is kept on the plan's column. The file's rules go by a column's first name, and could not tell the old `a` from the new one.

`--reuse-fields` was to go, and stays. It gives a column that was dropped by mistake its values back, and is the way on from a restore to before the first cutover. The manual no longer offers it for a column that is really new.

**Four more ways for a field to pass** were found by a review.

| Way | What ends it |
|---|---|
| Within an embedded table | The rule goes over the whole family, and a child's moves are kept under its own name |
| Between the columns of a key, within `_id` | The table halts until the column has another name |
| A table got another key between the rename and the reuse, which erased its moves | They are kept, as changes that no edit makes again |
| An earlier release made the move, and left no mark | The mark is now on the moves from before the target was live. One with none counts as later, unless the migration has not switched yet |

The first two were not on record at all. So after a restore to before such a swap, `recopy --accept-loss` wrote the swapped values to the source with no question. It now asks for `--as-stored`.

**A dropped column's place in `_id`** was at first left to its successor, since that is how a key is often widened. A test then dropped `id` after a rollback and added another, and `recopy` went ahead.
Each place that a column leaves in `_id` is now on record. A part of `_id` passes to no other column, and the way on is another name.
The whole of `_id` has no other name. Wrapping a sole column in a sub-document was considered, but the shard key, the lookups and the drivers all take it to be `_id` itself.
So that case is refused until `--reuse-fields` says that the backups are gone. A place that the plan has given already is not judged again, or the table would halt at the next look.

**What is left.** A shard that is restored alone mixes ages as it would with no Tidemark, and is among the limits. The routers' roles open it even if its backup is from before the first cutover.

**Tests.** `TestRestoreToBeforeAFieldWentToAnotherColumnIsRefused`, `TestNoFieldPassesToAnotherColumnOnceTheTargetHasBeenLive` and `passing_fields_test.go`.
