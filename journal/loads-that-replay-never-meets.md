# Loads that replay never meets

**The problem.** A load was a transaction, because it shared its collection with replay. Under writes the two aborted each other, and a large table copied at a fifth of its idle rate.
Plain inserts cost less, but only while replay stays away: one taken key in a thousand cost a prototype a third of its rate.

So a large table is now *staged*. It is loaded by plain inserts into a collection of its own, while its lanes only *note* the keys that change. It *lands* by a rename, which shuts out late loaders, and the noted keys are then read again.
`internal/core/snapshot/loadmodel` is the model. The names in brackets are its 25 rules, and it fails without each of them.

## The steps

All of it happens within the steps of the table's gate, so the leader, the tasks and the copier are those of any table.

| Gate | For a staged table |
|---|---|
| Wiped | Drop the staging collections of all older generations, and their notes [`dropOlderFirst`] |
| Open | First make the staging collection, and store both UUIDs. After the gate's barrier every lane notes [`noteBeforeScan`] |
| Closed | Land it. Wait until no note is left [`readNotedKeys`] |
| Clean | Build the indexes, as ever |

**A load** is still held until replay has passed its chunk, so that a restore of the source shows in some cursor [`holdLoads`]. It names the staging collection [`loadNamesStaging`] and its UUID [`loadNamesUUID`].
A taken `_id` counts as stored, but only with a majority [`duplicateNeedsMajority`], and no other error does [`onlyDuplicateIDIsStored`]. Nothing is loaded under the table's own name meanwhile [`noTransactionWhileLoading`].

**The notes** are pages of keys on the lane's shard, which commit with its cursor [`notesCommitWithCursor`]. A lane remembers some thousands of committed keys, so a hot key is noted once [`rememberOnlyCommitted`].

**The landing** is one `renameCollection` [`replaceInOneStep`], with both UUIDs [`renameNamesItsOwn`, `renameNamesTheReplaced`]. If its answer is lost, a look at the catalog is no proof, since an election could undo it, so a write that names the UUID must reach a majority. Only then do the lanes stop noting [`noteUntilRenamed`], and only after another barrier may they take their notes [`lastNoteBeforeFirstRead`].

**The re-read** runs [beside the lane](reading-notes-beside-the-lane.md), with the code that reads embedded rows. The lane holds the rows until it has passed the read's high watermark [`holdRereads`].
Meanwhile a partial change is merged into its row [`mergeByColumn`], and any other makes the row needless [`dropReplacedRows`], so a hot key settles in one wait.
It then writes each row whole or deletes it [`deleteAbsentKeys`], unless another owner has moved the cursor [`compareCursor`]. The same transaction removes the pages, so what is held may be forgotten at any time.
A row that the target has already, because it was loaded after its change, is not written. A read that fails or takes 5 s is put off, so a locked table does not stop the lane's others.

## A row that went back

The first build wrote each re-read at once. We had argued that nothing relies on a table during its copy, so that a row may be ahead and then go back, and the model looked only at the end.
But P1 promises each key's order. A drill under lag saw a counter go from 48 writes to 30 and then to 50. The model now checks after every step that no column goes back.

| Way | Verdict |
|---|---|
| Write at once, and end the copy when the lanes have passed every read | Replay writes older versions over the row |
| Keep a key noted until a read of it is at the cursor | A lane is never at the head of a busy source, and a hot key would never settle |
| Hold one read at a time | A lane would write 1,000 rows for each wait, which lasts as long as the lag |
| **Hold several reads, and merge** | Chosen. A lane reads on until it holds four batches' bytes, which is about 32 MiB for a feed of up to 16 lanes |

If changes make the held rows grow by as much again, the lane forgets them and reads them anew. The times below were taken before the hold, and its cost has not been measured.

## Rows that the source never had

Between the landing and a key's re-read, a partial change was written onto the loaded row. If a noted change had replaced the long value, the result was no version of the row at all.
The model now also checks after every step that a visible row is one of the source's. Replay passes over a partial change while its key has a note [`skipNotedPatches`], so the row stays an older true one until it is read again.

| How to know that a key has a note | Verdict |
|---|---|
| Do not ask: note every partial change while any note is left | Reading a row of 15 KB costs far more than its patch, so under steady patches the notes need never run out |
| The lane keeps its noted keys in memory | Unbounded. A filter of fixed size fills up, and is then the way above |
| Delete or mark the row in the staging collection, when a change has a long value | That is replay meeting the loads again, and no size tells which values the log will later leave out |
| Read again before the rename, under a second temporary name | Every reader of the standby would have to follow the name |
| **An index on the keys in the pages** | Chosen. It has no state outside the batch's transaction, and is asked only for partial changes of a table that still has its record |

A passed-over change must not be lost. A lane used to forget a held key whose read was needless: the target had the row already, a whole change had come, or an earlier reading had the key.
It now keeps the key's place, gathers the partial changes there, and writes them as it removes the note [`gatherSkippedPatches`].

The model then found a case that we had not thought of. Between the rename and its barrier a lane may act on either stage, in any order. It could leave a stub and note a later change, and the load of an early landing then completed the stub with a newer long value.
A load now leaves the stub of a noted key to the re-read [`leaveNotedStubs`].

An early landing also took rows away: those that replay had written between the wipe and the first note. Replay now passes over a table that may be staged for as long as its gate is at *Wiped*, and the record is stored before the gate opens [`writeNothingBeforeNotes`]. That saves a barrier too.
Keeping the table on the list of those being wiped would have been simpler, but a leader of an earlier release would never have taken it off.

A copy that an earlier release began has no index, and ends as it would have.

## A live target that is restored to its copy

Such a target, once taken as it is, still had its gates and records. We had expected only that replay would go on noting after a rollback. Its indexes could not be built either, and a table that was not staged would have kept a marker for each deletion.
A side that serves has no copy under way. So the building of its indexes, or else the setting of its cursors at a rollback, removes the markers and the records, and sets the gates to *Clean*. The staging collection stays until the migration ends.

## The first design, and why this one is smaller

The first model had 31 rules, with a watermark after the rename.
It also read in page order, which needs a check of the file node and notes up to a watermark. Scans stay in key order, where a row that does not change is in exactly one chunk.

| At the bound on the notes | Verdict |
|---|---|
| Give the generation up, and copy again in transactions | The first design. It throws away hours of loads |
| Ranges or hashed bits in place of keys | Under random keys all are soon set, and neither lists the deleted keys |
| **Land the table early** | Chosen. The gate is still open, so the remaining chunks go in as transactions, with markers. The model shows that the two ways compose at any moment |

The bound is twice the table's rows, and at least 65,536 notes. The leader counts them, so they can pass it while no control node leads. They take about 16 bytes each, and no worker's memory.

An early landing also solved a case that the first design had missed. `recopy`, `leave` and `abort` compare the target's rows with the source before they destroy them, in case the source has lost some. They would have found an empty collection. They now land the table first. If a zone or a resharding forbids that, they rename its staging collection to a shelf that only the operator empties.

## The watch cost as much as the inserts

The first build saved only a sixth of MongoDB's CPU. A profile showed the change stream that watches for foreign writes, taking each batched insert apart to find that it was not wanted.
We had guessed that a filter on the collection's name would spare it that. The server applies only filters on the session and the time to a whole entry of the oplog, and a plain insert has no session there. A retryable one has.

| 1.2 to 2.4 M narrow rows, two shards, a machine under a load of over 100, single runs | MongoDB's CPU, µs a row |
|---|---|
| Transactions | 59 |
| Plain inserts, with a filter on the name | 50, 51 |
| **Retryable inserts, in the migration's sessions** | **33** |

## What it gains

`realdb --shards 4 --scale 0.4`, on 32 quiet cores, with every value compared. These are single runs, and each time includes about 2 s of `start`, which the plain client does not have.

| Seconds to copy; to ready; MongoDB's µs a row | 3.2 M narrow rows | 80,000 wide rows |
|---|---|---|
| v0.6.0 | 13.3; 16.7; 76 | 6.1; 7.4; 591 |
| This build, in transactions | 10.4; 13.2; 54 | 4.1; 4.7; 435 |
| **Staged** | 8.9; 11.6; 45 and 8.1; 10.7; 37 | 4.4; 5.1; 380 |
| Staged, and not held for replay | 8.8; 11.7; 44 | 3.8; 4.7; 346 |
| Staged, with the hashed index last | 10.7; 13.2; 34 | |
| A plain client | 4.6 | 3.1 |

So at this size it falls well short of the prototype's three times. The staging collection and the rename take back what the wide rows gain.
The hold costs little while replay keeps up, so it stays. The late index saves a quarter of the CPU, but its build runs on one core a shard, so its threshold stays too.

**Under writes the re-read is a tail.** `peak-large`, with 20 tables of 181,000 rows among 100 and 20,000 writes a second, was ready in 57 s with all 20 staged, and in 52 s with none.
MongoDB's CPU fell from 144 to 114 µs a row. But the throttle held the copy for 33 s, and writing all the keys that had changed meanwhile then took 11 s.
Most of those rows had been loaded after their change. That is why a lane now reads the target first, and why the threshold was raised from 150,000 rows.

A later series, with that read and a faster throttle, ran while the host withheld 2 to 9 of the cores. It suggests that the lower threshold would pay, but is too uneven to show it.

| `peak-large`, seconds from `start` | Staged from 150,000 rows | Not staged |
|---|---|---|
| Cores withheld: 9 and 7 | All loaded, and still reading again at 59 | Still loading at 59 |
| Cores withheld: 3 and 4 | Copied in 24, and ready in 43 | Copied in 46, and not ready in 58 |

In that series the narrow rows took 13.9 s staged and 15.2 s with v0.6.0, and were ready in 17.6 and 20.5 s.

## Which tables

The 64 largest of those with a million rows or 1 GiB at `start`. Each has an entry in a document that batches read, hence the 64.

A table stays with transactions if a fresh read by its key cannot stand in for its changes: with `every_version`, embedded rows, claims, or a shard key outside its primary key.
So it does if a new collection would lack something: an option or an index of the present one, a place on another shard, or the proofreading of a unique index's spellings. Zones belong to a name and refuse a rename, so a cluster with zones of the operator's stages nothing.
An index or a validator that comes during the load is carried over. A zone that comes then halts the copy, and `recopy` loads it in transactions.

## The table's name is never free

[An earlier trade of names](a-private-name-for-the-closed-copy.md) lost the application's writes while the name was free. We tried this rename on 8.3.7, with two shards, while clients sent calls through a second router every 2 ms.

| | Renames | With an acknowledged write, or a read that found no row | Calls |
|---|---|---|---|
| One command, with both UUIDs | 20, of 0.2 s each | **0** | 6,292 updates, reads and inserts |
| A drop, then a rename | 5 | 3 | 768 updates and reads |

## Beside the other features

These ran in mid-load on the real programs, and each ended with no mismatch: partitions that come and go, `VACUUM FULL`, a new unique index, a renamed column, a key of another type with notes still due, respelled decimal keys, `pause`, a later wave, and a restore of each side.
Two things went wrong, and both rested on a guess about the table's own collection.

| The guess | What happened | Now |
|---|---|---|
| If it has another UUID, it was dropped, and the log shows that | `reshardCollection` shows no drop. The copy waited for ever, and said that it would go on by itself | It halts, and names `recopy` |
| A record is left only on a standby | A live target can be restored to the time of its copy, and taken as it is. The end then renamed the staging collection over the application's writes | Only a standby lands a table |

## What is left

- The gate still waits for every lane to pass its latest read, which the hold has made needless.
- Drills killed and froze leaders, workers, routers and primaries around the inserts, the renames and the re-reads, and ended with every value equal.
- The staging collection is closed as `_tidemark` is, by its name and the write block. An administrator's write there is not on the record of foreign writes. The sweep finds it as drift, unless a re-read has replaced it.
- Until a table lands, the target has only the keys of its changes. If the source loses those, no copy has them.
- The model follows one key and one lane. It lacks restores, the way back, and several shards in one rename.
- A table notes from the start of the copy, though its scan may begin hours later. Noting only the ranges whose scan has begun would halve the re-read.
