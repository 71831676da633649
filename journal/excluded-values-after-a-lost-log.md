# Excluded values after a lost log need the operator's choice

**The problem** was [left open](refused-row-inherits-excluded.md). A document that is deleted and made again in a lost part of MongoDB's log looks like an update, so `recopy` gave the new row the old one's password hash. No rule is right for both.

**Fix.** `recopy` needs `--keep-excluded` or `--reset-excluded` for each table that has such columns. A reset notes every key as deleted, and the sweep that already follows writes each as a new row.
The command refuses at once under the halt for a lost log. Otherwise the job stops when it finds the log short, so a `recopy` whose log is whole is never asked.

**Wrong guess.** That the job's search for deletions fails on a lost log. On a replica set that was initiated again it read the new oplog and succeeded, since only replay's way of opening the log looks for the bookmark's last move. The test of a `recopy` with no halt showed that. The job now opens the log that way too.

**Tests.** `TestNewRowWhoseLogIsLostGetsNoExcludedValue` and `TestRecopyThatFindsTheLogLostAsksAboutExcludedValues`.

**A reset took every row's values,** also those of rows that nobody had written. A mark in each document was rejected, since an application that replaces a document drops it.
But the server numbers a collection's records as it inserts them, and a replacement keeps the number. A seal now notes the last 100 documents of each such table with their numbers, and a reset spares every document up to the latest of them that still has its own.
Where none has, as may be after a restore or a failover, or in a migration that an earlier release has cut over, every row is reset as before. That is why the operator is still asked.
It costs a cutover four small calls for each such table, beside the seal's others.

**What is left.** A router does not say which shard's number it gives, so a sharded collection is still reset whole (`TestDocumentsFromBeforeTheCutoverAreKnownWithoutTheLog`, expected to fail). A move between shards is an insert, so the numbers do nothing for a shard key outside the primary key either.
By reading, a restarted server may give its highest number again, so the latest document can pass for old if it is deleted before a restart and is the first to be inserted after it.
By reading, too, every row is reset once all 100 noted documents are gone.

**Experiments towards more numbers.** `$sample` with `$meta` gave no record numbers. `$_startAt` finds a document by its number on a replica set, but a router refuses it, and also `$_internalOwningShard`. No fix was coded.

**Keeping was believed where nothing could check it.** On a restored or sharded collection, `--keep-excluded` went ahead, and a new row got a deleted one's values. An update and a delete followed by an insert leave the same document there, so no answer is right for both.
Either choice now stops the job before it writes, until `--accept-loss` names the table (`TestKeptExcludedValuesGoToNoNewRowOfARestoredCollection`).
The other design allows `exclude` only where a default gives the key, and drops both flags. It was not taken: while MongoDB is live the application makes the keys, whatever the default is, and migrations that v0.6.0 began have other keys.
