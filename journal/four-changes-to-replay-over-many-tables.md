# Four changes to replay over many tables, timed together

None of them is in the product yet. Commit 8a4d929a has all four, with an entry for each. They have passed unit tests and a few chosen ones, and no drill.

| Change | Commit |
|---|---|
| Batches are spaced by their number of tables | d35e3c73 |
| Quiet tables get one lane a shard, and small ones lie on one shard | e6e477a8, e3366d01 |
| One update carries many rows | c88ae04e |
| The proof reads back later and in bulk | dada67d5 |

## Figures

`realdb --rounds 1 --shards 4 --tables 300 --scale 0.05 --writes 20000 --duration 8s peak`, with default settings and every value compared, on a VM of 32 cores.
That is 300,000 rows and a third of the design's tables. The two builds ran in turn, three times each, and every run made its cutover and its rollback.
The VM's cores waited for the host's for 39, 11 and 17 s in the runs without the changes, and 348, 434 and 24 s in those with them.

| | Without (46d5b6d2) | With all four |
|---|---|---|
| **MongoDB's CPU for a write before the cutover, µs** | 377, 371, 431 | **239, 235, 176** |
| Tidemark's | 75, 81, 81 | 67, 75, 52 |
| Lag p99 then, s | 0.13, 0.09, 0.09 | 0.53, 0.55, 0.52 |
| Lag p99 early in the copy, s | 2.7, 1.9, 2.5 | 2.0, 4.4, 2.3 |
| Seconds to ready | 36, 47, 53 | 32, 60, 17 |
| The cutover's pause, s | 0.30, 0.23, 0.25 | 0.49, 0.29, 0.28 |
| Lag p99 on the way back, s | 0.55, 0.47, 0.49 | 0.98, 0.60, 0.60 |
| The rollback's pause, s | 0.53, 0.55, 0.49 | 0.71, 0.56, 0.51 |

A write costs MongoDB 0.6 times as much, against a goal of 130 µs, and lags 0.4 s more. The time to ready shows no gain beyond the noise.
What each change gains by itself has not been measured, nor have 900 tables.

## Other work that is kept

| Commit | Has |
|---|---|
| d853774c | The exhaustive model of loads under a temporary name, and their specification |
| 1a58cbc6 | `peak-large`, in which the 20 busiest tables are large |
| 7b2d02e1 | A gate inside the users' own role on MongoDB, which ends three leaks for those who hold such a role |
| 56d16ec2 | A prototype of [a second login for rows](a-second-login-for-rows.md) |
