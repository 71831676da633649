# The target's log is stored on the source before it is replayed

**Problem.** Lanes commit apart, so a target that dies can leave the source with half a transfer. With one shard's commits 30 ms late, killing that shard did so in 3 of 6 tries.
Cutting MongoDB's log at one cluster time is no cure: each shard logs its part at a time of its own, and 328 of 2,024 such cuts were torn.

## Where the rest of a transaction waits

These are prototypes on PostgreSQL alone, on two shared cores, with rows of 300 B, as medians of three.

| Way | Changes/s | WAL a change | Against it |
|---|---|---|---|
| Nothing | 213,000 | 338 B | Tears |
| **A spool** | 146,000 | 680 B | Twice the WAL |
| `PREPARE TRANSACTION` | 178,000 | 344 B | Needs a restart; lanes that trade unique values block each other; PostgreSQL only |
| Undo records | 173,000 | 562 B | Reads old rows, and discards writes that were applied |
| One transaction | 144,000 | 343 B | One core: 90,000 with three indexes |

Only the spool was built. A feed that starts again could read its first stretch back from the spool, but then a changed plan would never see those documents again.
So it reads the target as before and stores its own reading, and the old one counts until the new has a horizon beyond it.

A drain could have moved the cursors to the spool's end. An attempt that is then given up would lose what it had left out. So they stop before the first change above the cut, and the parts that lie behind that are applied in place.

## MongoDB's horizon

No event says that it is a transaction's last. Writes outside transactions, and all on a replica set, need nothing, so an idle migration makes no further call:
22 a second to PostgreSQL and 30 to the busier shard in one run, against 22 to 23 and 26 to 30 before.

**Waiting, as the freeze does** (bc5efaa1), read the clock, waited out every committing transaction twice, and read it again. We thought that cheap, and on 32 cores it was.
On four saturated cores one round took 5.8 s, and the lag was 7 to 10 s while the log was read within 1 to 2 s. The leader made it worse: it began rounds of its own once the lag passed 1 s, and each timed out and cost a connection.

**Asking by name** is what we kept. The log knows which transactions it has seen begin, so a listing only has to show that those are gone, twice, with a majority write between. Nothing is awaited, and there are at most ten listings a second.
We have no comparison under the same overload, since the release before could not cut over there in the next try. At under a third of that load the hold added up to 0.34 s. A test kills a shard's primary while it holds a prepared part.

A freeze settles everything at once, so the hold adds nothing that a pause must wait for. A rollback therefore leaves it out of the lag that it demands.

**A backlog has no horizons of its own,** since nobody listed the transactions then. It would be spooled whole and then applied, which we reckoned at 80,000 changes a second and did not measure.
While replay stands still, the leader now waits out the committing transactions twice a second, and says so in the oplog.

## The document store

Stamps are a clock for each shard, which each command raises and which travels with every word of a commit. The machine's time only pushes it on. Each feed's ticks also carry the highest horizon, so a clock that is ahead holds nothing up.

One stream now holds all lanes, which broke something that we had not thought of. A worker that is cut off loses its feeds only while another keeps up, and now none did. A feed that spools and waits for the cut now counts as keeping up.

## Compression

One core, the best of 15, on made-up parcels. Each cell has the bytes and the µs of one change.

| | Plain | S2 | **zstd, fastest** |
|---|---|---|---|
| An update of one column | 35 | 13, 0.03 | 7, 0.09 |
| A row of 300 B, mostly random text | 318 | 291, 0.25 | 221, 1.0 |
| 15 KB of JSON | 15,079 | 3,212, 11 | 1,746, 25 |
| 15 KB of random text | 15,058 | 15,058, 2.2 | 15,058, 14 |

Replay costs 16 µs for a narrow change and over 200 for a wide one, so we took the smaller. Plain parcels are in d7c2d668.

## The cost

One machine of 32 cores, with the spool off and on in turn, in one build. MongoDB had four shards of one member. The first three rows are with waiting, and the rest with asking by name.

| | Off | On |
|---|---|---|
| A backlog of 500,000 updates, thousand/s | 116, 127, 117 | 143, 142 |
| Its WAL a change, B | 653, 655, 657 | 662, 667 |
| Lag p99 at 80,000 writes/s, with waiting, s | 0.78, 0.39, 1.26 | 0.88, 1.56 |
| The same, by name | 0.94, 0.86 | 1.36, 0.58, 0.65 |
| Its p50 | 0.39, 0.41 | 0.68, 0.41, 0.44 |
| The pause of the rollback that follows, s | 0.42, 0.51 | 0.56, 0.39, 0.43 |
| A backlog of 20,000 rows of 15 KB of random text, MB/s | 118, 116 | 89, 84, 78 |
| Its WAL a row, KB | 16.3, 16.3 | 32.8, 32.8, 32.8 |
| Built-in engines at 30,000 writes/s: lag p99, ms | 77, 46 | 274, 141, 114 |
| Their rollback's fence, the median of four, ms | 59, 69 | 121, 96, 93 |

Two of the twelve runs passed their time limit and gave no figure, one with the spool and one without. The host was busiest in those, and MongoDB alone takes 20 of the cores at that rate.
We cannot explain the faster backlog, and do not count it as a gain. Rows that do not compress double the WAL and come back a quarter slower. The built-in engines' rollback pauses about 30 ms longer, for one more tick and the appends.

### Why wide rows come back slowly

These are single runs of `realdb --shards 4 --scale 0.2 return-wide` on 32 cores, with one part of the append left out. Neither variant keeps the promise.

| | Thousand rows a second | CPU, µs a row: Tidemark, PostgreSQL |
|---|---|---|
| As it is, first on a fresh machine | 2.7 | 605, 806 |
| As it is, [in earlier runs](the-merge-against-the-release.md) | 5.4 to 6.2 | |
| The append does not wait for the disk | 5.6 | 385, 592 |
| The append sends 100 bytes of each parcel | 8.9 | 309, 423 |

We had guessed that the wait for the disk was the cost, and it is not. The parcels' bytes cost PostgreSQL about 170 µs a row, and 5,600 rows a second leave 180 µs for each.
So the limit is probably the one session that stores the parcels, in pieces of 2 KB, and deletes the old ones. Storing a parcel's parts through several sessions, before the head moves, should lift it. That is not built.

## A log that asks for the standby's rows

Past MongoDB's snapshots, the log works out an `every_version` table's versions from the standby's rows, and waits for the lanes to reach what it has given. The lanes wait for a horizon, which only that log can give.
A review predicted this deadlock from the code, and `TestALogIsToldTheRowsThatTheCutKeepsFromTheLanes` showed it.

| Option | Outcome |
|---|---|
| Let the lanes pass the cut while the log waits | Not built. A target that died during such a backlog would leave no way back |
| Keep each held key's latest row in memory | Not built. A gap can hold a whole backlog, so the memory has no bound |
| **Lay the held changes over the lanes' rows** | Chosen (`spool/recall.go`) |

Past 32 MiB the held changes are on the source alone. Each such parcel keeps 8 bytes in memory for each key of those tables, and is read again only for a key whose latest whole row is not in a later one.
That is few parcels where rows change soon after they are made, or often. A long backlog that updates many cold rows twice reads up to one parcel for each key, which we have not measured.

## A row that changes shards at the cut

A move's late delete reads the document again, and can so show a later transaction's write under the move's stamp. `TestAMoveShowsNoLaterTransactionUnderItsStamp` forces it.
We first called it a limit, and then added a warning, which stood behind an early return and was never shown. After that the rollback refused until each such table was accepted by name.

The fix turned up a second case, which needs no race but the late delete. If the document is really deleted soon after its move, the move's delete is given as the real one, and a cut between the two lacks the row.

| Option | Outcome |
|---|---|
| No horizon from each such delete up to the present | Not built. With a few moves a second those stretches join, and no horizon is left |
| No horizon up to the key's next event | Not built. It starves in the same way where hot keys move |
| Pair the halves by their transaction, and drop the delete | Not built. A transaction can write the document on its old shard first, or move it twice, and two shards can log at one time. It would also change what every migration replays |
| **Compare what the delete gives with what the events alone leave** | Chosen (`changelog/crossings.go`). It changes only horizons |

The stamper keeps the latest 8 to 16 MiB of inserts into such tables, with their updates. Nearly every delete agrees with those, and holds nothing more.
One that does not holds the horizon until its key is next inserted or deleted, or the log has passed the time of the read, and no horizon comes between it and the key's events up to then.

Six clients moved amounts between eight documents on three shards for 25 s. Four writes in five changed the shard key: alone, before or after another step, or by a delete and an insert.
The books balanced at each of 140 horizons, and the longest wait for one was 0.6 s. That was only 695 changes, on three cores.

The cost: a log that has just been opened cannot know the inserts before it. If a transaction deletes from such a table before the first settlement, there is no horizon up to the time of that read, so a backlog is then spooled whole.
