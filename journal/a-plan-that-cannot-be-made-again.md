# Restored control disks can leave a live table unserved

**Found by** the tester of the fixes at a migration's end (a model). The second case showed when its script was run on MongoDB.

**How it shows.** The control disks are put back, and the gateway cannot read a live table. No document is changed.

**The disks lack a rename and the cutover after it.** The rename was followed as one after the cutover, which keeps the old field, and the documents had the new one.
Neither the record nor the source says which came first. Sampling documents was first thought to be a guess, but a field that no column is mapped to makes a document no row.
So a record that is behind now tries the old and the new field of up to six renamed columns on a table's first chunk, and takes the first choice that reads it all. If none does, it keeps the old fields.
`TestRecordThatHasMissedARenameAndTheCutoverReadsTheNewField` failed before, and `TestRecordThatHasMissedRenamesOnBothSidesOfTheCutoverAndTheFinishReadsBoth` has both orders.

**They lack `finish` and a later wave to MongoDB.** Neither side had a fence or a revision of the migration, so the target was taken to have lost its data, and `finish` was refused.
PostgreSQL keeps each finished migration's schema under its id, and the record now goes by that. `TestRecordThatHasMissedALaterWaveToMongoDBIsFinished` failed before. The later wave's own tables are in no plan that the record has.

**Cost.** None for a record that is not behind.

**Open: they lack a new column and `finish`, and PostgreSQL is down.** `status` says that the target has lost data, and `finish` is refused. It mends once PostgreSQL is back.
A `finish --accept-unchecked` in the first seconds after the restore goes ahead, and makes the old plan final. `TestRecordThatHasMissedTheFinishServesWithoutTheSource` is expected to fail.
No fix was written. Without the source nothing has the lost columns' types, and a `put` under the old plan would erase their values. It would take a plan that stays on MongoDB after `finish`, which promises to remove Tidemark's objects.
