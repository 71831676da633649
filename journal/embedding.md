# Embedded tables: a column of rows, read again when it changes

Teams move to a document store to get an invoice with its lines, and Tidemark gave them two collections. The hard part is replay. A child's change
names a row, and has to become a change to one or two documents, on any shards, beside a copy, with a proof that still means something.
[The way back](embedded-rows-on-a-live-target.md) has its own entry.

## One more column

Each array is a column of its root, and the child tables hang in those columns of the plan. Lanes, watermarks, stubs, the sweep and `repair` then go by the root's key, with no new case.
The first design kept children in the plan's list of tables, with no collection. Well over a hundred places read that list, and most would have had to pass over them. As it is, only PostgreSQL's connector flattens it.

A value holds its children with their links null, sorted by Tidemark itself. So a change event that has an array and no `_id` can be decoded, and both sides come to the same bytes without sharing a collation.

## One statement for a family

A probe had two range scans at 0.6 to 1.8 µs a child, and a join at 1.1 to 3.1. The join won all the same. Range scans need a transaction whose snapshot is older than its lock on the child, which a rewrite
then shows as empty. They also hold a whole chunk before any family is finished. One statement of nested `LATERAL` unions has neither trouble, and serves scans and lookups alike.
Families arrive one after another, so one of over 24 MiB is dropped as it streams, and named by its key. Each child's link is compared with its parent's key, since SQL promises no order.

## Reading again, or updating in place

Commit ba9313a4 has the other design. If a batch only updates up to 16 children of a root in place, it sends `$set` with `arrayFilters`, and reads nothing. Inserts, deletes, moves, deeper levels and `order_by` are still read again.
So is any root whose last read is ahead of the batch, since an older edit would take a child backwards.

The data is that of the manual's figures. Each cell has three runs, and the commits took turns.

| | Not embedded | Read again | In place |
|---|---|---|---|
| Copy, rows/s | 55,900; 55,000; 57,400 | 127,800; 122,100; 114,400 | The same code: 94,200; 128,100; 111,200 |
| Backlog, changes/s | 44,000; 40,100; 36,500 | 32,100; 30,700; 27,600 | 29,000; 29,900; 25,400 |
| The same, with two hot parents of 2,000 | | 30,600; 31,200; 26,500 | 26,200; 28,600; 23,400 |
| MongoDB's µs a change in the backlog | 125; 137; 150 | 150; 154; 165 | 171; 166; 185 |
| PostgreSQL's | 14; 13; 14 | 26; 27; 27 | 21; 20; 22 |
| At 4,000 writes a second, the µs that replay adds to each on PostgreSQL | 27; 11; 36 | 136; 146; 163 | 93; 116; 119 |
| The same, with two hot parents of 2,000 | | 166; 139; 175 | 108; 118; 128 |
| A read's p99 there, in ms, paused and running | 0.8, 2.0; 4.4, 3.2; 1.3, 4.3 | 1.0, 2.1; 1.2, 2.9; 2.7, 5.3 | 0.9, 2.6; 3.2, 6.5; 1.1, 4.3 |

A probe of single changes had made updates in place five to seven times as fast for large families, and I expected them to win with hot ones. They did not. In a backlog a hot family has hundreds of changed children
in each batch, and one write of the array serves them all. For small families MongoDB pays more for a filter than for a new array. The proof reads the whole document back either way.

They do spare PostgreSQL, by a quarter of what replay adds here. With 1,000 writes a second and the two large hot parents, on three busy cores, it was 104 to 136 µs against 366 to 393.
That did not pay for a second path through replay and the proof, so reading again stays. The p99 is too noisy to tell the designs apart: all the servers shared eight cores, and each stretch lasted 4 s.
What reading again does to a primary on a machine of its own is still not measured. A read of fewer than 64 roots goes to the primary even where there is a standby.

An array of over 4 KiB goes by a pipeline with `$literal`, for which MongoDB logs only the difference. In the probe that was 262 B against 311 kB for one child of 2,000, at the same cost in CPU. I did not time it again.

## The way back misses its goal

| Backlog on the way back, changes/s | Three runs | Of the unembedded median |
|---|---|---|
| Not embedded | 34,500; 24,900; 29,700 | |
| Embedded | 16,600; 18,300; 16,000 | 56% |
| With two hot parents of 2,000, and half as much data | 5,000; 8,600; 7,500 | 25% |

The goal was 70%. An event names a position in an array, so each gives a whole family, which is decoded, spooled, compared with PostgreSQL's rows and read back. No one of those stands out in a profile.

- Passing over the children that are the same in both versions cut the comparison from 13 to 16 µs to 5 to 6 for ten children, and from 1.7 to 2.2 ms to 0.6 to 0.7 for 2,000. It stays, though its gain was lost in the noise of whole runs.
- Commit 9c6b4891 wrote a changed child as a partial row, by a plain `UPDATE`. On three busy cores it gave 9,200, 7,000 and 6,200 changes a second, against 7,000, 7,300 and 6,400. That is no clear gain, so it went again, after the table above was measured.
- The log could leave out a hot family's overtaken versions, or give only the elements that changed. Neither is built. The first would hide acknowledged writes from the list of stranded ones, and the second needs a new kind of value in coalescing, the spool and the proof.

## What reading ahead broke

A lane writes arrays that are later than its cursor. So the cursor stores the latest commit that it has seen, and the source's bookmark must cover that.
That alone would have halted a clean failover. The log's readers wait for the synchronized standbys, and a read does not. A test that holds a read behind a lock, while the standby is stopped, showed a commit in
MongoDB that a promotion would have undone. A move of the bookmark now waits for those standbys too.

A lane's new owner cannot know what the old one read, so it compares those families afresh. At first, each that differed became a suspect. Hot ones always differ for a moment, and in the fault drill
that cost the cutover after a killed worker, in five runs of five. The lane now tries up to 256 of them itself, and holds its proof back meanwhile. One run of the drill since then did not lose a switch that way.
