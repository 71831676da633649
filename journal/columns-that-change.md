# Routine changes to columns are edits, and a live target is only filled in

## Problem

[The first design](tables-that-change.md) followed only appended columns. A dropped or renamed column, a wider `varchar` or a change of `NOT NULL` halted the table,
and a constant default copied it again. At the design size that is hours for each deploy.

## What had to change

**A column needs an identity.** By name alone, a rename is a drop and an add. The plan now keeps each column's number. The table's revision used to cover dropped columns, defaults and enums as well,
so any of them looked like a rewrite. It now covers only the table's files and partitions, and each column has its own.

**The log is behind the catalog.** Replay under the new plan still meets rows in the old shapes, and PostgreSQL's log names columns but does not number them. So the plan keeps each earlier name, and the value that a new column's old rows got.
A name that comes to mean another column would be read wrongly in the log and in the documents alike. That case is copied again.

## Changing the documents

| Option | Why not |
|---|---|
| Keep every field's first name for good | No work, but a column renamed in the first week would leave the application a field that nothing explains |
| Let a repairing sweep rewrite each document | Each key would be a suspect with a verdict in etcd. That is slower than a copy, and past `max_mismatches` it halts |
| One `updateMany` | It cannot be fenced, and the target's log could not tell it from a foreign write |
| **The wipe's guarded transactions, with `$rename`, `$unset` and `$set`** | Chosen. No row leaves MongoDB |

Each edit matches only documents in the old shape, so it can be repeated, and it never meets a key that replay has just written. While the job runs the table counts as unsettled, as during a copy, and a sweep follows.
A second change takes over the first one's edits, in order. Renaming a column and renaming it back can then lose a partial update, which is why that sweep repairs.

After a cutover the documents are the application's. The plan then reads them as they are: a renamed column keeps its field, a dropped one's is passed over, and a missing field stands for the new default.
The next look at the catalog after a rollback finds the difference and makes the edits, so no list of pending work is stored.

At first that held for a new column's default too. But `finish` then left every old document without a value that its row had, and no query on MongoDB had ever seen it.
So that one edit is now made on a live target, where it changes no row: in transactions of 100 documents, one at a time, halved when they keep meeting the application's writes.
They run under the migration's sessions, so the way back does not replay them. The work shares the mark of a new index, which `finish` waits for and a rollback does not.
The validator does not require such a field, since the application that is running has not heard of it.

## A change during the table's copy

At first such a change started the table's copy again, because a load in the old shape might land after the edit. At the design size the copy takes hours, so any deploy could set it back to nothing.

| Option | Why not |
|---|---|
| Edit at once, beside the copy | A paused worker can still load a chunk in the old shape. Only the gate stops it, and a new gate begins with a wipe |
| A separate edit that follows the copy | The copy ends by building indexes. A unique one on a renamed field would find it missing from every old document, and fail |
| **The copy keeps the edits, and makes them between closing its gate and building its indexes** | Chosen. The rest of the table is loaded in the new shape, which no edit matches |

Giving a copy edits raises its generation, and a run that began before then cannot end it.

A stub was the trap. It holds a partial row by place, and waits for its load, perhaps for hours. After a drop the load would have merged each value into the next column.
A stub now lists its columns' numbers. One from an earlier release has none, and is passed over once a column has been dropped or renamed: it is older than the change, and the load is later.

## What old rows got for a new column

PostgreSQL keeps that value in `attmissingval`, for `now()` as for a constant. [A trial under traffic](two-waves-under-plain-drivers.md) found two ways to lose it.

**A widening in the same deploy.** `int` to `bigint` rewrites the table and clears the value, so the new column looked as if it had been null. After a cutover that gave over 6,700 mismatched keys, and the way back wrote null over the default in 305 rows.
The column's present default is no substitute, since it may be an expression, or have been dropped or set since. So the value is read from the table's first 256 KiB, and is the one that most rows have.
If none has a majority, the default was volatile and the table counts as rewritten. The sweep that follows a widening checks the rest.

**The seconds before the change is followed.** The way back wrote rows without the new column, and PostgreSQL gave them the default of the moment: a later `now()`, or null after `DROP DEFAULT`, as Django's migrations have it.
Each batch already checked a version of the table's defaults. That now counts the columns too, and replay waits for the plan if a later column has such a value.
The first attempt still failed once in two runs. It read the version and the columns in one statement, whose function takes a later snapshot, and it reported refused rows before it checked the version.

## A field that gets a new column

After a cutover a dropped column's field stays. If the column was added again, the table halted, but `recopy` then read the field into it, and the old values were back.
It was worse where a mapping had given the field another name than its column's: a new column of that name was followed with no halt at all.

Nothing in a document says whether its value is the old column's or was written for the new one. Giving the new column another field would pass over what the application writes
under the obvious name, and removing the field would edit a live target. So such a change halts, and `recopy` names the fields and refuses until it is given `--reuse-fields`.
That also leaves a way to restore a column that was dropped by mistake.

## What cannot be told apart

`int` to `bigint` rewrites the table, and the catalog does not say whether there was a `USING`. An attached partition may have had rows a moment ago. Both get a sweep in place of a copy.
Before a cutover it repairs. After one it only reports, since a repair would delete or overwrite what only the source has.

The time of an edit has not been measured against that of a copy.

## A missing field and a default

A document may omit a column that has a constant default, which makes the default part of how documents are read. So it cannot simply follow the catalog: `ADD COLUMN` and then
`SET DEFAULT` would turn every old null into the new value. A default is therefore changed only by an edit that first writes out the old one, and never begins where a missing field has meant null.
A column in a unique index gets none, because `UNIQUE (idem) WHERE NOT deleted` would let in every document that omits `deleted`.

`$inc` takes a missing field as 0. With `DEFAULT 100` the gateway read 100, and 1 after an increment of 1. A validator sees only the document that results, so it cannot tell that `$inc` from a `$set`, and neither can the log.
Writing the default in after the insert would only shorten the time for it. That leaves two options, and both were built.

| Option | Cost |
|---|---|
| The validator requires the field wherever an update would build on the default: a number other than 0, or an array or object that is not empty (`076cbbf`) | An insert that omits a column with `DEFAULT 1` is refused, although that is an ordinary write |
| The field may be omitted, and `$inc` means what it does in MongoDB | Chosen at first, and [given up](an-increment-of-an-omitted-default.md). The row gets the value that the live side acknowledged, but an application that counts on the default there has to write it |
