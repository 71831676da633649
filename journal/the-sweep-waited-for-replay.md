# The sweep waited for replay

## Problem

On [eight shards with a standby](where-the-time-goes.md), the sweep of 27 M rows took 68 and 73 s, and no machine was even half busy. An idle table of 3.2 M rows is swept in under 3 s.

The sweep reads the two sides at different times. Under writes nearly every chunk therefore has a few keys that differ, and those get a second look once replay has reached the present.
The chunk kept its place in the walk's window during that wait. So each of 16 slots did three chunks for each lag. At 1.5 s that is 32 chunks a second, or 62 s for the 2,000 of that run. A small table held its part of a slot for as long.

## Options

| Way | Verdict |
|---|---|
| A larger window, or more slots | They would hold rows that have been compared already, and a worker is near its 512 MiB |
| Count the chunk at once, and accuse in the background | A worker that died would take the suspects with it, and the range would count as proven |
| Work that a handler leaves for later, with a budget of its own | Built first, and measured below. The walk had just learnt to divide a chunk for the copy, which does the same |
| **The second look is a share of its chunk, which holds only the keys** | Chosen. A walk reads up to eight windows ahead of its progress. A task that has read all its range gives its slot back |

## Figures

`realdb --shards 4 --tables 100 --scale 0.25 --writes 20000 peak-large`, with 3.7 M rows, on 32 quiet cores. The builds took turns, and every value was equal. This is the form that was built first.

| Seconds from the last row until ready | |
|---|---|
| Before | 12.5, 10.3, 10.8 |
| After | 10.0, 9.8, 10.3 |

That is little, because the typical lag was only 0.13 s, and because this PostgreSQL had no standby. Scans then give way to production: a statement reads 48 KiB and rests for 1 ms.
The sweep and the audit came to about 56,000 statements on 16 connections, which explains their 10 s.
