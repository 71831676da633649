# Loads that replay never meets

**The problem.** Today a load is a transaction, because it shares its collection with replay. Plain inserts copied about three times as fast in a prototype, and 1.6 times with a secondary, but only while replay stayed away.
So a large table is to be loaded under a temporary name while its lanes only *note* the keys that change. A rename shuts out late loaders, and the noted keys are read again.

This entry is the specification. **The loader is not built, and no gain is measured.** `internal/core/snapshot/loadmodel` is its model. The names in brackets are the model's rules, and it fails without each of them.

## Which tables

A table stays on today's path if it has `every_version`, a shard key outside its primary key, or embedded children. Notes lose the versions in between, and a bare key does not name the shard of a stale document.
A child's change is lost only if notes go by the changed table, which the model assumes. Noting the root's mark may well do, and was not tried.
Small tables stay there too, since a rename takes 0.2 s. So does a table whose notes [would be too many](#the-bound-on-the-notes).

## The leader

It stores each step's result by compare-and-set before the next step. The real name holds an empty, closed collection from `start`.

1. Drop the temporary collections of **all** older generations, and wait for that [`dropOlderFirst`, `dropEveryOlder`]. Only then read the UUID under the real name. Halt if that collection is not the migration's own.
2. Create `load.TABLE.GENERATION`, sharded, and with the closed side's validator [`guardBeforeRename`]. It has no unique index. Store both UUIDs, and the file node of each leaf of the source's table. From now on the follower records foreign writes under this name too [`watchTemporaryNames`].
3. Wait until every lane's cursor notes for this generation [`noteBeforeScan`]. Then wait until the source shows all that those lanes had passed [`scanWaitsToSee`], and until each standby that is read has replayed it [`waitForStandby`].
4. Hand out the tasks, and wait until all are stored.
5. Send **one** `renameCollection`, with `collectionUUID` set to the temporary collection's UUID [`renameNamesItsOwn`] and `dropTarget` set to the other [`renameNamesTheReplaced`]. Never drop the real name first [`replaceInOneStep`]. A repeat is refused, so the rename is done when the real name has this generation's UUID, whatever the answer was.
6. Only then take the end of the source's log as the *watermark* [`watermarkAfterRename`].
7. When every lane is live and has no notes, build the unique indexes [`uniqueIndexLast`], and sweep. Until then the table blocks a cutover.

A `TRUNCATE`, a partition that comes or goes, or a change of columns starts a new generation [`bulkRestarts`]. That holds after the rename too, and the next rename then replaces this one's collection.

## A loader

- It checks the file nodes in the transaction that reads each chunk, an empty one included. If one differs, a new generation starts [`checkFileNode`].
- It sends unordered inserts with a majority write concern, and waits for no watermark. They name the temporary collection [`loadNamesTemporary`] and its UUID [`loadNamesUUID`], never the real name.
- A duplicate `_id` counts as stored, but only if the answer has no error of the write concern [`duplicateNeedsMajority`]. No other error does [`onlyDuplicateIDIsStored`].

A loader that wakes after the rename, or after the cutover, is refused by the shard. No clock is involved.

## A lane

Its phase for each table, and its notes, commit with its cursor [`notesCommitWithCursor`], and only on the cursor that the batch started from [`compareCursor`].

| Phase | What it does with a change | Until |
|---|---|---|
| Waiting | Drops it | It takes up a generation, which discards older notes |
| Noting | Notes its key, and both keys if the key changes | It has passed the watermark [`noteToWatermark`] |
| Live | Applies it, **noted or not**. A partial update that finds no document does nothing, and is no drift while the lane has notes | |

When live, a change of key that lacks a long value notes the new key [`noteArrivals`]. It may not take the value from the old key's document, which may be stale.
Since a stale document can break a table's checks, those are not enforced on it until step 7. The model has no checks.

In key order, a lane may drop the changes of a range whose scan has not begun. Step 3 then holds for each range. That needs a key which a lane can compare, such as an integer or a UUID. In page order every key is noted from the start [`rangesOnlyInKeyOrder`].

### The re-read

A live lane takes one page of notes at a time, and goes on replaying meanwhile [`readNotedKeys`].

1. From its present position on, it keeps in memory the later changes to the page's keys, merged by column.
2. It reads those keys in a snapshot that sees all that it had passed [`rereadWaitsToSee`]. The read gives a high watermark.
3. When its cursor has passed that [`holdToHighWatermark`], it lays the later changes over what was read [`mergeLaterChanges`]. A put or a delete replaces the read. It does not read again because a row has changed, or a hot key would never settle [`mergeDontRetry`].
4. One batch writes each row whole, deletes each key that is absent [`deleteAbsentKeys`], and deletes the page. A key that was noted anew meanwhile is left out, and keeps its new note [`arrivalVoidsRead`].

If the owner dies, the next one begins the page again. To read a key twice is harmless.

## The bound on the notes

The peak is 56,000 changed keys a second, once hot keys coalesce. A table of 10 TB has 670 million rows of 15 KB. These figures are arithmetic, for a load of one hour.

| | The table has the whole peak | It has 13.5%, as the busiest of 900 by 1/rank |
|---|---|---|
| Notes | 202 million | 27 million |
| At 16 bytes each | 3.2 GB, or 100 MB on each of 32 shards | 0.44 GB |
| Rows to read again, at most | 30% of the table, 3 TB | 4%, 0.4 TB |
| That read, from four standbys at the 8,900 cold rows a second that one disk gave | 95 minutes | 13 minutes |

Noting by range halves each figure. So storage is no obstacle. What must be bounded is a worker's memory, and the re-read.

| Option | Verdict |
|---|---|
| A document for each key | An index write for each change, which is the cost that noting should save |
| A set in memory, so that a live lane can hold back noted keys, as first designed | 3.2 GB before any overhead, against 512 MiB a worker, and to be rebuilt by each new owner |
| Ranges or hashed bits in place of keys, when there are too many | Under random keys all are soon set. Neither lists the deleted keys, so it comes to a second sweep |
| **Pages that are only appended** | Chosen. A live lane applies every change, so nobody ever asks whether a key is noted |

- **A page** is one document on the lane's shard, named by lane, table, generation and number. It has one batch's keys, sorted, and at most 256 KiB of them. The cursor has the numbers of the first and last page, and the count of keys.
- **Memory.** While noting, a lane remembers up to 4,096 keys of *committed* pages, and does not note them again. It forgets them when it goes live, or takes up a generation. A re-read takes as much of a page, or as many pages, as fit a batch's bytes, and the cursor says how far it has come.
- **Before the load,** the leader multiplies the table's rate of changes by the load's expected time. If that is over half of its rows, the table takes today's path. By the prototype's costs on a primary, the two break even near 0.8 notes a row: a wide row's load saves 124 µs, and a replace costs 160 µs more than a `$set`.
- **The bound** is the lane's share of twice the table's rows, and at least 65,536 keys. So the notes never take much more than twice the table's keys. The lane enforces it alone, with the leader up or down.
- **At the bound** no note is dropped by itself [`boundEndsGeneration`]. The batch that would pass it marks the generation as spoiled in the cursor, and the lane waits. The leader drops the collection and the pages, and copies the table on today's path, which needs no notes. So the copy ends, with no halt and no second try.

The sizes are first guesses. The model has the rule at the bound, with a new generation standing in for today's path.

## The real name is never free

[An earlier trade of names](a-private-name-for-the-closed-copy.md) lost the application's writes while the name was free. So step 5 replaces a collection, and never a view or nothing.
We tried that on 8.3.7, with two shards of one member, hashed keys, and no write block. Both collections had the rows, and a validator that refuses all. Clients sent calls through a second router every 2 ms. It is one run on a busy machine.

| | Renames | With an acknowledged write, or a read that found no row | Calls |
|---|---|---|---|
| One command, with both UUIDs | 20, of 0.2 s each | **0** | 6,292 updates, reads and inserts |
| A drop, then a rename | 5 | 3 | 768 updates and reads |

A repeated rename, either UUID wrong, a free target name and a late load were each refused for the UUID. The collection kept its UUID. No election or crash was tried during a rename, and the model takes it for atomic.

**One gap grows.** A misrouted update or delete of a row that is not yet copied matches nothing, and is acknowledged. That is so today, until the row's chunk is loaded. Here it lasts until the rename, for every row of the table.

## The model

It follows one key with a short and a long column, its lane, two tasks, a sleeping loader and up to three generations. Keys are independent, but for a rival for a unique value. Inserts, creates, renames and batches come late and repeatedly.
In every world, a live lane's key with no note equals the source at the lane's cursor, and the real name has a closed collection. After the cutover nothing undoes the application's delete. From every world some steps still lead to a cutover, unless a stranger's write is on record.

Eleven settings have 1.9 million worlds. Each goes deep into a part, with up to four commits and two faults, and one has nearly everything with one commit. With the 31 rules left out in turn, the run takes 8 s on two cores and 0.5 GB. `go test -v` prints a shortest way to each harm.

- **Our wrong guess:** to drop only the generation before. If that one was given up before its own drop, the rename of the one before it still lands, and the newest rename is refused for ever.
- Without `watermarkAfterRename` or `holdToHighWatermark`, the harm that it finds is a row ahead of its cursor. Replay would take that row backwards, and the proof could not rely on it.
- Without `dropOlderFirst` or `renameNamesItsOwn`, no row is wrong, but the copy never ends.
- It lacks today's path, a restore of either side, the way back, several shards in one rename, and the pages' layout. A change of columns is taken for one more change that names no key.

## What is left

- Build the loader. `abort` and `finish` must drop temporary collections and pages too, and a late `create` can leave an empty one behind. A re-read must move the bookmark, as a read of embedded rows does. `check` must ask for the right to rename.
- Kill a primary during the rename, and try it behind the write block.
- A table with most of the peak spends longer in the re-read than in the load. In key order no row is missed, so a note could name the changed columns, and spare the long ones. That is not modelled.
