# The heap audits the index that the copy and the proof both use

## Problem

The copy walks the key's index, the sweep walks it again, and a suspect is looked up in it. When a library's upgrade reorders a collation,
all three miss the same rows. In a trial with 200 rows the proof was clean with 156 on the target. With 20,000, `repair` took good documents for extra ones and deleted most of them.

Refusing a collation whose version has changed is the first answer, and `check` now does. It is not enough: `REFRESH VERSION` without `REINDEX` hides the change, and an index can lose entries in other ways.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A count and a sum from the heap, beside those of the index walk | They agree only in one snapshot, which would have to last as long as the table takes to read. A walk along the leaves also finds rows that a search from the root does not, and it is the search that deletes documents |
| `amcheck` | An extension that needs a superuser, and one long statement for each index |
| Sweep by heap order in place of key order | It finds the missing row, and then the verdict's lookup says that the row does not exist |
| Confirm each absent key by a scan of the table | One scan for every 256 suspects |
| **For a run of pages, join each row to the index** | Chosen |

The statement is `stored LEFT JOIN t ON key … WHERE t.ctid IS DISTINCT FROM stored.ctid`, over a range of `ctid`. It counts rows that the index
does not lead to, and keys that two rows have. Each run of pages is exact by itself, so it is an ordinary task: split, throttled, resumed and sent to a standby like the rest. No row leaves the server.

## Where it runs

Every sweep has it, the repeated one too. That is too late for `repair` and `recopy`, which delete first, so the leader runs it before them, on the primary as well as on a standby.

A finding is a stored halt, not an error that is retried. A retry would pass after `REINDEX`, and the sweep would then end clean over what the copy had already missed.

## Damage after the cutover

A review reordered a collation after a cutover, and deleted 100 documents. Replay's `DELETE` and its read-back both asked the index and found no row, so `verify` was clean,
the rollback was accepted, and 30 rows came back. A whole-row write has the same flaw: it adds a second row, and the read-back finds the new one.

| Option | Why not |
|---|---|
| Audit every table before every rollback | A rollback is wanted in a hurry, and the audit reads the whole table |
| Look for each missed key in the heap, in the batch | A scan of the table for each batch, with the lane held |
| Count the rows that `DELETE` and `UPDATE` touch | It says nothing of an upsert, and an insert that was folded with its delete rightly touches none |
| **Ask the log whether the key had a row, and audit only after a miss** | Chosen |

MongoDB's log tells an insert from the other writes, and folding keeps what the first change of a key said. A batch looks those keys up before it writes, and notes a miss in its own
transaction, so no crash loses one. That is one more statement for each table and one more search of the index for each such row; its cost was not timed. The plain `UPDATE` of a partial
row pays nothing: it counts its rows, and the batch takes the longer way only if one is short. The leader audits a table that has a note, under the throttle, and then halts it or forgets the note.
`verify` and a rollback wait for that before the pause. In the pause, a note that has just come only gives the attempt up.

A row whose insert PostgreSQL refused is rightly missing when the operator corrects the document. The lane remembers such keys, so that the correction costs no audit. After a restart it costs one.

The planner picks the index, and PostgreSQL has no way to name one. That mattered: with a sound second index on the key beside a damaged primary key, lookups and the audit took the sound one,
`ON CONFLICT` took the damaged one, and a rollback was accepted with 204 rows for 200. A table with a second index that starts with a column of the key is now written by `DELETE` and `INSERT`, which take the index that the lookups take.

A `REINDEX` between a miss and its audit made the audit pass, and the deleted row came back with the rollback. A note now lists the files of the table's indexes. If one of them is gone when the audit
has ended, the table halts. That can halt a sound table, but only when a needless note and a rebuild meet.

## A second index on the key

A reading of this entry (by a model) suspected that a scan and the audit may pick different indexes. They did: with an entry missing from the index that the scan took, it gave 20,000 of 20,001 rows and the audit passed.

| The second index | Why they differed | Fix |
|---|---|---|
| Holds all the columns | The scan read it alone. The audit needs the table, and took the smaller one | Tidemark's sessions make no index-only scan |
| Is a hash, or has only part of the key | The audit searched it, and a scan cannot walk it | On such a table the audit also searches each key as a scan would: as a range, in order, under a limit that the planner cannot see |

`TestSecondIndexOnTheKeyHidesNoRowFromTheAudit` damages either index of seven pairs. Five of the 14 cases failed.
The audit of such a table takes two to five times as long (200,000 rows, one run on each of PostgreSQL 15 and 18), and a read of keys alone now visits the table.
Between two ordered indexes that cost nearly the same, the planner could still choose differently. No case showed it.
