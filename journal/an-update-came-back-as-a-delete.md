# The way back published an update as a delete and an insert

**Found by** a run with a second publication on the source (by a model). While MongoDB was live, 661 payments that had only been updated reached PostgreSQL's other subscribers as deleted, and then as inserted.

**Cause.** [Replay deleted every key of a batch and inserted the rows](postgres-scans-and-replay.md#delete-and-insert-against-upsert), unless the table was plain enough for an upsert. Any second unique index, foreign key, or index that starts with a key column ruled the upsert out, which is nearly every real table.

## The options

| Way | Verdict |
|---|---|
| Hide replay from other subscribers by a replication origin | They would miss the writes altogether |
| Keep the delete, only where the database has no other publication | A slot with a plugin such as wal2json has no publication, so this cannot be known |
| `MERGE` | It has no `RETURNING` before PostgreSQL 17, and replay needs that to see a value rounded |
| Update what exists and insert the rest, in one statement | Kept. The rows are sent once. A foreign key's old values, which the delete returned, now take a `SELECT` first |

## Unique values that change hands

PostgreSQL checks a unique index after each row, so an update fails if it takes a value that a later row of the batch gives up. Deleting first had hidden that.

The first idea was to fall back to the delete whenever a batch collides. But "make this card the main one, and that one no longer" is an everyday write, and would still be published as two deletes.
So a batch that collides is written by halves, and what is refused is tried again in the opposite order, up to eight times. Turning the order round is what lets a renumbering of 200 rows through in one statement.

Only a ring has no order. The application got round it by a value in between, which coalescing has dropped, and no such value can be made up for a `NOT NULL` column. Those rows are deleted and inserted in one transaction, and only if a column that a rule depends on has changed.
A chain too long and too shuffled for eight passes is treated as a ring. Since that cannot be avoided, each other publication of a table with a uniqueness rule is among the duties that the file has to name.

A `GENERATED ALWAYS` identity cannot be set by an update. If it differs, the row really was made anew, and is deleted first.

## The key is set too

The first version set only the columns outside the key. But a delete of `1.0` and an insert of `1.00` reach replay as one write, so PostgreSQL kept the old spelling.
A `numeric` key then counted as a row that the source refuses, which blocked the rollback and which `repair` could not mend. A float's `-0` was drift.
It was found by sending the same 4,000 random transactions through the gateway on each side. `TestReplayedUpdateRespellsItsKey` has both keys.

**Test.** `TestOtherSubscribersSeeAnUpdateAsAnUpdate` counts what a second slot gets.

**Cost.** A batch that collides is now bisected before its values are vacated, so a workload that keeps swapping values makes more round trips.
