# A restored MongoDB serves one column's values as another's

**Found by** the review of the manual (a model), which had it among the databases' own limits. It is Tidemark that gives a field to another column, so it is Tidemark's.

**How it shows.** Column `a` is renamed to `b`, and a new `a` is added. MongoDB, or one shard, is then restored to before that, and a plain driver reads `b`'s values from the field `a`.

**The first fix** had any leader close such a target. That left the seconds before a leader reaches it.

| Way to end the rest | Outcome |
|---|---|
| Have the backup refuse by itself | Not possible. It was taken while the target was live, and holds nothing of what came later |
| Give the new column another field, unasked | Not built. The application finds a field by its column's name, and would read nothing there |
| **Halt the table until the operator names a fresh field** | Only a backup from a live target is open, so this begins with the first cutover. An ordinary rename is followed as before |

The state marks each move of a field that comes after the target has been live, and no other column gets that field. The file of a running migration cannot be edited, so `recopy --field` names the fresh one.
It is kept on the plan's column. The file's rules go by a column's first name, and could not tell the old `a` from the new one.

`--reuse-fields` was to go, and stays. It gives a column that was dropped by mistake its values back, and is the way on from a restore to before the first cutover. The manual no longer offers it for a column that is really new.

**What is left.** Moves that an earlier release made have no mark, and those within an embedded table are not recorded. A shard that is restored alone after `finish` mixes ages as it would with no Tidemark, and is among the limits.

**Tests.** `TestRestoreToBeforeAFieldWentToAnotherColumnIsRefused` and `TestNoFieldPassesToAnotherColumnOnceTheTargetHasBeenLive`.
