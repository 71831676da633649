# A standby sends the sweep digests

## Problem

On [separate machines](the-peak-on-separate-machines.md), 20 M narrow rows were swept in about 33 s on two shards and on eight. A row takes about 330 bytes on the standby's link, so that is 200 MB/s.
The copy of wide rows made 224 MB/s there. So we infer that this one link was the limit. At the best rate seen for it, the peak's rows alone would take the 25 s that the whole sweep may.

## Options

| Option | Verdict |
|---|---|
| Hash shorter columns on both servers | Not built. It only halves the bytes, and costs PostgreSQL 1.15 µs a row beside MongoDB's part |
| One hash for a group of rows | Not built. A write in flight would have its whole group looked up by key |
| **PostgreSQL sends the SHA-256 of what it would have sent** | Chosen. A scan costs it 1.55 µs a row, against 0.44, both before the socket |

The server hashes `record_send` of the columns. The worker maps each document back to its row as before, writes that in the same binary form, and hashes it. So there is no second mapping, and a mistake in that form can only raise a suspect, which is read again whole.
The key, floats, dates, decimals, arrays, literals and JSON that is nested in the document still come as they are. Tables with embedded rows or hashed columns have no digests, nor do rows under 128 bytes. A primary never hashes so, since its cores are production's.
MongoDB still sends whole documents, over links that grow with the routers and workers.

Three smaller changes came with it:

- **Reads that end together share their beat and their watermark.** Each chunk made up to three flushes on the primary, over two connections, and the beats of all workers queue for one lock.
- **The audit reads a standby 1 MiB at a time,** as the scans do, and no longer first waits for the standby to reach the present.
- **Four times as many small tables may wait for their second look.** Only 96 could on a worker, so on two workers 880 tables needed 4.6 lags.

## Measured

`realdb` was changed to migrate once and then time `verify --full` under writes (commit c3b6cd40). It ran on 32 cores, with four shards of one member. A proxy held the standby's link to 250 MB/s, and added 1 ms to each round trip to PostgreSQL.

The builds took turns, with 4 M rows in 300 tables under 20,000 writes a second. One of the earlier build's three runs was cut off at 130 s with its output lost. The others took 112 to 121 s in all.

| | Before | With all four changes |
|---|---|---|
| Seconds, at 250 MB/s | 7.2, 7.6 | 6.9, 6.0, 6.2 |
| With no limit on the link | 5.7, 5.9 | 6.8, 5.8, 6.2 |
| Sent by the standby, with the log, MiB | 1,310 | 370 |
| The standby's CPU for queries, s | 17 | 23 to 26 |
| Its replay waits for a snapshot, % of the time | 21 to 26 | 27 to 32 |
| Its lag's p99, ms | 54 to 66 | 81 to 115 |

So digests gain only where the link is the limit, and cost the standby about 45% more CPU. **The standby's replay waits no less,** though no wait was long. With no sweep, the same measure of lag had a p99 of 63 to 79 ms in other runs.

Each change alone, in single sweeps of 6 M rows in 200 tables under 30,000 writes a second:

| | Seconds | Replay waits, % |
|---|---|---|
| Digests, shared beats and short audits, twice | 7.6, 8.0 | 37, 19 |
| None of them, twice | 9.5, 10.2 | 22, 27 |
| All but digests | 9.6 | 21 |
| All but shared beats, while the host withheld two cores | 10.0 | 32 |
| All but short audits | 8.2 | 37 |
| All, with statements half as long (dropped) | 8.0 | 25 |
| All, with 16 slots and a lead of 32 windows (dropped) | 7.6 | 32 |

Short audits show no gain. They were kept because they bound a snapshot's life where pages come from disk, which was not measured.
With 900 tables, the waiting tasks' change took 7.4 s to 7.1. With 1.5 s added to each second look, to stand for replay's lag, it took 9.8 s to between 8.6 and 9.6. That is hardly beyond the noise. Storing accusations side by side gained nothing there, and was dropped.

Four of the five comparisons of values after those alternating runs failed, with both builds. The changed benchmark had paused replay as soon as the load stopped. In small runs it failed twice in two so, and passed twice in two once it waited for replay.

## What limits it now

One machine is nearly full at 1 M rows a second. Beyond what the writes cost, a row takes about 8.4 µs of the shards' primaries, 4.5 of the standby, 4 of the workers and 3 of the routers.
For 27 M rows, a standby of 8 cores that also replays and decodes then needs about 20 s. Two workers' links need 15 to 23 s for the documents, and the end waits about three lags.
**That is a calculation. Nothing was run on separate machines, or with two standbys.** Scans already go to the least busy one.

The scrub was not changed, but for using digests too. It reads those rows in four minutes, which by these figures is about a tenth of a core on each of eight primaries. So it is replay that took the 3.2 cores. What the scrub costs their caches was not measured.

**Tests.** `TestStandbysDigestIsThatOfItsRowAndOfNoOther`, `TestSweepOfAStandbysDigestsDoubtsOnlyTheRowsThatDiffer`, `TestThoseWhoWaitShareTheNextAnswerButNoEarlierOneAndNoError` and `TestSweepsOfHundredsOfSmallTablesWaitForReplayTogether`.
