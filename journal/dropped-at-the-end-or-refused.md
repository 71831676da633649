# What is dropped at the end, and what is refused for lack of evidence

## An aborted copy

`abort` renamed the copy, and anyone with rights to the whole database could read it. It now drops it, after the checks of a `recopy`: rows that are known to differ are kept, and a source that has lost data is refused.
A source that cannot be reached is refused too, since MongoDB may then have the only copy. The drop goes by way of the rename, whose UUID keeps a late one harmless.

The decision is stored with the abort. So a copy is never dropped on an abort that an earlier release decided, or one with `--without-target`, or after a restore that someone may have made to get at it. Those are renamed as before.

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

What is left is a replica set that is restored and has lost log too. The operator then has to know whether keys are used again.

## Versions that only a snapshot has

A shard's event can have only a part of an array, of a `jsonb` value or of a time, and the snapshot with the rest lasts five minutes. The source's row stands in for it, but not during a `recopy`.
`check` now refuses `every_version` with such a column on a sharded cluster. It is a named risk, as the other needs of `every_version` are, so a migration under way goes on after a waiver.
