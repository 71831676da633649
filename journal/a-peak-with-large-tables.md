# A peak with large tables

`realdb peak` has 900 tables of one size, all tiny, so it cannot show how loads and replay meet on a table that is worth sharding.

`peak-large` has the same 18 M rows and the same traffic. The 20 busiest tables have 724,000 rows each and the others 4,000, so `--scale 0.25` gives 181,000 and 1,000. The large ones get about 45% of the updates that are not on a hot key.

A key is drawn for a large table, and folded into a small one so that it keeps its writer and its kind of write. A plain remainder would let one writer's transfers and updates meet, and deadlock.

The benchmark shards nothing itself, and does not check where the tool puts a table. The form has not been run at size.
