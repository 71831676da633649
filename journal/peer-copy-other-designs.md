# Copying into MongoDB: designs that avoid the cost

[Tuning](peer-copy-into-mongodb.md) left the copy at 1.2 times dsync's rate. So we looked for designs that would reach twice.
None that is safe does. Figures are from 18 cores of a shared machine, MongoDB 8.3, a replica set of one member, and single runs unless it says otherwise.

## Narrow rows

dsync copied 220,000 rows a second here. These are 800,000 ready-made documents of about 350 B, in batches of 2,000:

| Way | Connections | Thousand a second | Server µs each | `$in` of two distant ids |
|---|---|---|---|---|
| **In transactions** | 8, 12, 16, 32 | 235, 275, 274, 283 | 30, 36, 45, 46 | 2 ms |
| The same, batches of 500 | 16 | 265 | 39 | |
| The same, pages of 100 MB or 1 MB in memory | 16 | 285, 247 | 42, 44 | |
| Plain inserts | 16 | 391, 431 | 27 | |
| `$merge` of literal documents, behind a read of the gate | 16 | 421, 412 | 29, 31 | |
| Clustered collection, in transactions | 16, 32 | 482, 606 | 27, 24 | 0.5 to 1.1 s |
| The same, with an index that starts with `_id` | 16 | 327 | 36 | 2 ms |
| The same, with a hashed index on `_id` | 16 | 318 | 41 | 2 ms |
| The same, the first index built afterwards, in 3.7 s | 16 | 153 in all | | 1 ms |

Each connection already inserts a run of rising ids. A profile of the server under our copy is flat: the largest items are task switches (7%),
WiredTiger's count of cached bytes (5%), the allocator (3%) and `memmove` (3%).

- **Clustered collections** are the only way to twice dsync. A second index does mend the `$in`, and gives back most of the gain.
  A sharded collection has the hashed index anyway, so it might have both; that was not measured.
- **`$merge`** would give about 1.8 times dsync. The server itself would read the gate, and closing would wait for the commands under way. Two things stop it.
  A member that is paused between that read and its write, through an election, is in no listing of the new primary's, and by the manual sends its `$merge` writes there: a deleted row could come back.
  And writes outside a transaction carry no session id, so the change stream could not tell ours from foreign ones.
- **Plain inserts under another name,** with `collectionUUID`, and a rename to close the copy, would be refused by the server when late. But replay, reads and every fence would have to follow the name,
  and a rename on a sharded cluster is a coordinated operation for each table. Not built.
- **Retryable writes as a fence,** where a higher transaction number refuses a late insert, last only as long as the session's record: 30 minutes. Safety may not rest on that.

**The limit** is about 280,000 rows a second into one collection in transactions, which is 1.3 times dsync.

## Own CPU

Half of a narrow copy's CPU was not in rows at all. Of the samples, 27% were the Go scheduler waking and parking, and 20% the five small commands around each insert.
So transactions grew from 2,000 rows to 4,000, the look at waiting lanes joined the read of the gate, the look for taken keys stops after 16 loads that found none,
and rows are encoded straight into the command.

| 2 M narrow rows | Rows/s | Own µs a row | Server µs a row |
|---|---|---|---|
| Before | 217,000 | 8.4 | 53 |
| **32,000 rows in flight a worker** | **247,000** | **5.5** | **42** |
| 18,000 | 238,000 | 5.3 | 34 |
| 32,000, in transactions of up to 8,000 | 182,000 | 6.4 | 37 |

For 15 KB rows a fifth of dsync's CPU is about 40 µs. Of our 120 to 160 µs, the two sockets take 13%, the scheduler 20%, and the driver's three copies of each command with their page faults 21%.
Those copies can be avoided only through packages that the driver marks as not to be used.

## Wide rows, and rows of 1 MB

Plain inserts from memory ran at 1.4 to 1.7 times dsync's rate when the disk was quiet, so twice is out of reach. When other work used the disk, all three fell to about 200 MB/s.
A trace of a copy of 750 MB showed 0.8 s before the first load, in a dozen steps of checking and preparing, and then 1.4 s of loads at 525 MB/s, against dsync's 400 MB/s overall.
So the gap on small runs is that fixed cost. Chunks of 4 MiB were slower (200 against 306 MB/s), and four workers a little faster (342 MB/s).

## 900 tiny tables

MongoDB makes collections one at a time, whatever we do:

| Way | ms a collection |
|---|---|
| 1, 4, 16, 64 connections | 15, 9.4, 9.1, 22 |
| In another run: 16 connections; the same with `w: 1`; 20 to a transaction | 11, 10, 10 |
| Clustered, which makes one file in place of two | 4.8, and 13 in the first run |

That is 7 of our 11.7 s, and two thirds of dsync's 10.9 s, so twice dsync is out of reach. Of the rest, 2.1 s were loads and 0.75 s gates. Loads no longer fetch the list of 900 names,
and a step of the gates is one write. Making collections in the background would hide about 3 s more. It was not built, because replay, the seal and an abort would each have to allow for a collection that is on its way.

## Replay

With PostgreSQL's log read in windows, MongoDB bounds a backlog: 148,000 changes a second at 69 µs each. Of its commands' CPU, 55% is the upserts, 27% reading them back and 11% commits.

| 200,000 writes, 16 transactions of 500 at once | Server µs each |
|---|---|
| **Upserts of existing keys** | **75, 81** |
| Updates that cannot insert | 73, 81 |
| The `update` command in place of `bulkWrite` | 74 |
| A look first, then updates | 87 |
| One `updateMany` with all the documents in a pipeline, against upserts, on overloaded cores | 78, 115, 129 against 88, 94, 189 |
| **Upserts of new keys** | **87** |
| A look first, then inserts | 49 |

Nothing is clearly cheaper for existing keys, so five times dsync would take about 17 cores for MongoDB alone. Looking first would pay for a table that only grows, and is not built.

## The way back

At 80,000 writes a second offered, the writers reached 58,000, and MongoDB spent 170 µs on each. About 60 µs of that was our change stream:
36% of it fetching pre-images, 8% applying the update to them, and 32% reading the oplog and making events. At that cost, with PostgreSQL and the workers, the full rate needs about 20 cores.

- Taking pre-images and applying updates ourselves would save only that 8%.
- Replaying `updateDescription` as partial rows would save the images. But an update inside an array or `jsonb` value needs the old value, and images are asked for by stream, not by collection.

**Windows that were too wide.** At 50,000 writes a second, with CPU to spare, three runs gave a lag p99 of 0.22, 3.1 and 0.41 s. In the slow one MongoDB used less CPU, as if one stream did all the reading.
By the code, the first full reply of a burst can plan eleven windows of a second or more, and nothing revised them. A test shows that; we did not catch it in a traced run.
Now a window that proves twice too wide has the later ones replaced. Three more runs gave 0.16, 0.37 and 0.46 s. At 80,000 offered, the writers reached 74,000 to 76,000, with 1.13, 0.68 and 0.66 s.

**On a sharded cluster the windows did harm.** A test of a backlog ran out of time under load, with the old reader as with the new. A trace showed each new stream through a router returning nothing for 1.5 s.
A router already reads its shards at once, so it now gets one stream. 100,000 changes on two shards, on overloaded cores, both readers at the same time:

| | Replacements a second | `$inc` updates a second | Server µs each |
|---|---|---|---|
| 12 windows, within the bound on bytes | 6,700 | 3,500 | 360, 578 |
| **One stream** | **15,000** | **14,600** | **47, 52** |
