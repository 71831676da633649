# Reading replay's writes back later and in bulk

## The problem

A lane read back what it had written every 0.5 to 1.5 s. Over 900 tables such a read has a few keys for each of dozens of tables, and [a table costs as much as dozens of keys](replay-over-many-tables.md).
In the prototype, reading back each batch cost a primary 228 µs a change, and reading 20,000 keys at once cost 26.

## The design

`verify/cadence.go` decides when a follower reads.

| | Interval | Or once so much has gathered |
|---|---|---|
| Usually | 200 ms for each table that has a change waiting: at least 0.5 s, and at most 4 to 5 s, drawn anew so that the lanes drift apart | 64 KiB a table, within the lane's share of 48 MiB for the whole migration, and never less than a batch |
| Pressed | As before: 10 ms a table, 0.5 to 1.5 s | A batch |

One or two tables are thus read as before. A lane waits for a read under way once as much again has gathered, so all lanes hold at most twice the 48 MiB, by the changes' weight, or what they held before if that is more.

The leader presses the lanes through their orders:

- from the start of a switch's clearance to its end, and in `repair` and whatever else hushes the board;
- while `verify`, `finish` or anything else is in `AwaitProof`;
- when a feed has caught up and its proof is unknown or over 7 s old, so that `wait --for ready`, which needs 10 s, does not wait for the next read;
- while a worker cannot reach a side, since benching it needs a fresh proof from another.

A follower also presses itself until it has proven what an earlier owner applied. Owners that each last under 5 s would otherwise prove little.

A cutover waits for the target's watch, and of the lanes it only asks a proof under 10 s old. A fault in the last 5 s could then have passed it. So it now waits up to 2 s for the proof to be 2 s old, and for the verdicts.
A worker took a proof over 2 s old for trouble, and tried every node. It now leaves out the time that its lanes chose to wait.

What is checked has not changed. A version is still read before a batch replaces it, which covers hot keys and `every_version`.

## What it costs

- A fault of replay is reported after up to about 6 s, not 2.
- A new owner reads up to 5 s more of the log again.
- A key that is written twice within 5 s is now read by the lane, before the second write. With uniform keys over tables of 5,000 rows, weight 1/rank, that is most writes to the busiest table, and few past the tenth (an estimate). Such reads share one query with the hot keys'. **They may eat much of the gain, and should be counted first.**

## What passes

- The tests of `verify`, `api`, `worker`, `schedule`, `switches` and `drift`, three times. `cadence_test.go` fails with the old interval, without the press, and without the bound.
- In `test/sim`: the seeds, the mutations, families, the crowd, and the stories of benching and of keys left unread. They were not written for many tables.
- One `realdb --shards 2 --tables 60 --scale 0.005 --writes 1000 --duration 12s peak` on a busy machine, through a cutover and a rollback. It shows that the path works, and is no timing.

## The keys that a cutover leaves unread

What the lanes have yet to read back at a cutover is compared afterwards, on both sides, by the watch. Over 900 tables that is up to 1.5 s of writes, in the log's order.
A lookup on a live MongoDB takes a snapshot of its own for each table, and nearly every key had one to itself. The watch now joins batches until it has 64 keys a table, and sorts them.
In `TestAWatchReadsWhatASwitchLeftUnreadTableByTable`, 10,000 keys of 50 tables took 10,000 lookups, and now take under 400.

## Not done

- The gain is in [the timings](four-changes-to-replay-over-many-tables.md). The worker's memory has not been measured.
- The connectors' `Gather` is unchanged. It takes thousands of keys already: MongoDB's unites tables of up to 64 keys, and PostgreSQL's sends 10,000 keys a trip. A higher limit for uniting is untried.
- Partial rows on MongoDB, as from an unchanged TOAST value, are read one table after another.
- At 80,000 writes a second the bytes come first, after about a second. Keeping a digest of a whole row in place of the row would lift that. A hot key's replaced versions count too, since they may pin the log's buffers.
- `awaitReadBack` and the worker's allowance for the delay have no test of their own.
