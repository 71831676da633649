# What is dropped at the end, and what is refused for lack of evidence

## An aborted copy

`abort` renamed the copy, and anyone with rights to the whole database could read it. It now drops it, after the checks of a `recopy`: rows that are known to differ are kept, and a source that has lost data is refused.
If a side cannot be reached the copy is kept, since it may be the only one. The drop goes by way of the rename, whose UUID keeps a late one harmless.

The decision is stored with the abort. So a copy is never dropped on an abort that an earlier release decided, or one with `--without-target`, or after a restore that someone may have made to get at it. Those are renamed as before.

**Wrong guess.** That the checks of a `recopy` are enough. Its job goes on to compare every row, and its workers go on reading the target's log, whereas after an abort nothing does. Tests showed four ways to lose an only copy:

| Case | Now |
|---|---|
| A foreign write that no worker had read | The abort reads the rest of the log, as `finish` does, for 30 s at most. If that fails, the copy is kept |
| A table that was dropped on the source | Its rows are kept, or the loss is accepted by name |
| A halt for too much drift, of which only a part is on record | Refused |
| Control disks from before a rollback without the target, which no longer know of the stranded writes | The copy is kept. A refusal would not do, since `abort` is that halt's way on |

**What is left.** A silent loss that no sweep has found would need a sweep in every abort, whose time grows with the tables. A kept copy stays readable: a role cannot leave out one collection of a database, and a move to another database copies every row. Neither was tried.

## A dropped column

Its field stayed readable after `finish`. Removing it when the column is dropped was ruled out, since until then it can bring back a column that was dropped by mistake.
`finish` now removes it, 100 documents to a transaction. The cleaning up is cut off and begun again every 30 s, so a control document says how far it has come.

## Excluded values after a lost log

Without the log, a sharded collection does not show which documents are new. `--reset-excluded` then wiped every row's values, and `--keep-excluded` could give a new row an old one's.

| Option | Why not, or why |
|---|---|
| Allow `exclude` only under a generated key, always keep the values, and delete the flags | It refuses every natural key on a replica set, where the server's record numbers give the exact answer. And on MongoDB the application gives the key, so it can use a serial one again |
| Mark the copied documents | A replacement drops the mark, and would pass for a new row |
| Refuse a natural key in a sharded collection, and refuse a reset that cannot tell the new rows | Chosen. Neither harm now comes unless the operator names it |

`--keep-excluded` was at first believed even where the numbers showed new rows. It now halts there. Resetting those rows unasked was rejected, since the source has the only copy of their values, and a new key looks just like one that is used again.

What is left is a replica set that is restored and has lost log too. The operator then has to know whether keys are used again.

## Versions that only a snapshot has

A shard's event can have only a part of an array, of a `jsonb` value or of a time, and the snapshot with the rest lasts five minutes. The source's row stands in for it, but not during a `recopy`.
`check` now refuses `every_version` with such a column on a sharded cluster. It is a named risk, as the other needs of `every_version` are, so a migration under way goes on after a waiver.
