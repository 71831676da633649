# The copy against dsync, and beyond the caches

Two goals were missed. The copy should run at twice dsync's rate, or at 85% of plain inserts where that is less. And UUID keys with secondary indexes, at four times the caches, should keep half of their cached rate.

All runs had two shards of one member and default settings, on 12 cores of a machine whose load was 29 to 92. So compare only within a table. Each of Tidemark's and dsync's copies was compared value by value.
Tidemark's times include about 2 s of `start`. dsync is commit 0a071d9, and proves nothing.

## Against dsync

| Seconds | 40,000 wide rows, three runs in turn | 2 M narrow rows, one run |
|---|---|---|
| Tidemark: to copy | 4.4, 4.0, 3.5 | 13.5 |
| Until ready | 5.2, 4.8, 4.4 | 16.8 |
| dsync | 2.1, 2.4, 2.5 | 15.2 |
| Plain inserts from memory | 2.3, 2.3, 2.2 | 9.8 |
| The largest process, MiB: Tidemark; dsync | 486; 1,393 | 493; 1,007 |

**The limit is MongoDB, which dsync reaches too.** A narrow row cost it 45 µs with Tidemark, 48 with dsync and 45 with the plain client. So twice dsync's rate is beyond these servers.
Tidemark copied narrow rows at 72% of the plain client's rate, and wide ones at 57%. Without the 2 s that would be about 85% and 110%, but no run was long enough to show it.

## Beyond the caches

`realdb --shards 2 --schema indexed uuid`, one run each. The second has `--cache 256`.

| | 3.2 M rows in the caches | 2.4 M rows at four times a cache |
|---|---|---|
| Rows a second: copied and indexed | 102,000 | 33,000 |
| Until ready | 85,000 | 20,000 |
| PostgreSQL's µs a row | 15 | 90 |
| MongoDB's | 60 | 164 |
| GB read from disk: PostgreSQL, MongoDB | | 31, 15 |

That is **a quarter of the cached rate**, where the goal is half. The machine's load was 29 in the first run and 61 in the second, which may overstate the loss.
PostgreSQL read 12.7 KB for each row of 300 B: most of a page in the copy, and again in the sweep. The hashed index was already built last.

| Not built | Why |
|---|---|
| A ranged shard key for random UUIDs | It would spare the hashed index's build, and its upkeep under inserts. It changes no read of PostgreSQL's, which grew the most |
| Reading in the heap's order | [It was tried](the-shard-index-comes-last.md#beyond-the-caches), and moves the random pages to MongoDB's `_id` index. Sorted runs on the workers' disks would cure both, and are the next design to try |
| A hash for each narrow row in the sweep | The two servers could agree on one only through a second mapping in one of them, which the proof would then trust. It saves the link, and no page |
