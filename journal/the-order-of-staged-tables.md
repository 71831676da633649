# Staged tables are loaded a few at a time, the quietest first

**The problem.** [At the peak](the-peak-on-separate-machines.md) the copy made 500,000 rows a second until the first tables landed, and then waited for replay in most looks.

## What holds a load for replay

| Suspect | What it does |
|---|---|
| The high watermark | It is the only hold. [Old rows](old-rows-wait-for-no-lag.md) run 5 s ahead, so a lag under about 3 s costs nothing. From 5 s on a worker copies one window for each lag |
| The governor | It has no brake on lag, and none at all while scans go to a standby |
| Standing aside | Only beside the built-in source |
| A landing | Two barriers, which hold no load. From then on replay writes the table, where it had only noted keys |
| The re-read | It holds no load, but shares the lanes with the log |

So the copy waited because replay had nothing to spare. A staged load needs its hold for two things: no row may go back after the landing, and a restore of the source must show in some cursor.
Both could be had later, at the landing, with a durable mark of the highest load. We did not build that. The hold is the only thing that makes the copy give way, so without it the lag would be worse.

## Less work for replay

Replay now passes over a table [until its turn](markers-that-do-not-pile-up.md). That alone spares little: with two tasks for each slot, eight of the peak's 20 tables were open at once, and the busiest happened to come first.

- A staged table now has a task for each slot, of at least 64 MiB, since a task's window runs empty at its end. So about three of those tables are open at a time, and two of any that are much larger.
- Staged tables go first, in the order of their changes for each byte, by PostgreSQL's counters.

By arithmetic on the benchmark's skew, replay then notes or writes about 37% of the large tables' changes during their loads, where it would have had 86%. Each table notes for three eighths as long, and so has that share of the keys to read again.

| Option | Verdict |
|---|---|
| Land every table at the end | A note is cheaper than a write, but its re-read is dearer, and all would come in a tail |
| Note only the ranges whose scan has begun | It would halve the notes of one huge table. Not built: every lane would need the ranges, and a barrier for each |
| Let old rows run only 1.5 s ahead, to keep the lag under 2 s | Not tried. No rig of ours had that lag while staged tables were loading |
| Stage from 150,000 rows | No gain, below |

## Measured

`realdb --shards 2 --members 3 --member-delay 10ms --standby --scale 0.22 --tables 150 --writes 12000 peak-large` on 32 cores, one run each, stopped after the copy. Its large tables have 159,000 rows.

| | Copy, s | Lag: typical, longest, s | Cores withheld by the host |
|---|---|---|---|
| Tables open in turn | 33.2 | 0.4, 1.0 | 0.1 |
| And [turns for loads](loads-get-a-turn.md), which none took | 40.5 | 0.4, 0.9 | 2.3 |
| And staged from 150,000 rows | 38.7 | 0.5, 1.6 | 1.1 |
| And the quietest first | 37.7 | 0.4, 1.0 | 2.0 |

**No run has shown this change's gain.** These copies waited for MongoDB's cores and not for replay, and the host's share moved them more than any change. Their tables were also too small to be cut finer. It stays for the arithmetic, and only separate machines can time it.

**Test.** `TestACopyStagesFewTablesAtATimeAndTheBusiestLast`.
