# A table made after the cutover joins only if that loses none of its rows

## Problem

New tables joined the migration only while the source was live. A table and its collection that were made after the cutover were ignored, and a rollback left the table empty.
A collection with no table was left behind without a word.

## Decision

A new table joins as any table is brought back: both logs skip it up to their heads, and a repairing sweep makes the source equal to the target.
That sweep deletes rows that the target lacks, and the source took those rows before anything had closed the table. So a table joins only if its collection has each of its rows,
which is checked before the fence covers it and again after. Otherwise it stays open where it is.

| Option | Why not |
|---|---|
| Always join, and let the live side win | Deletes the seed rows of a deploy, or all the data of a service that still uses the source |
| Merge both ways | Nothing says which of two different rows is right |
| Join only once the collection has documents | The empty table would take writes on the closed side, and the collection would start unsharded and without its unique indexes |

On the built-in pair a new table does not join while the target is live. The gateway serves it from the row store from the moment that it is made, so a first write would race the fence. `finish` is refused over its rows instead.

To tell a new collection from somebody else's, the leader keeps the names of those that hold documents while the source is live. The list is checked once more inside the pause of a rollback.
A migration that an earlier release cut over has no such list, so there every other collection that holds documents must be left by name.

`leave` is a command of its own, and no flag of `rollback`. With a flag, `status` and `wait` could never have said that a rollback would be accepted.
