# The real pair against the release

From PostgreSQL to MongoDB on one machine, commit b0e9fe50 is ready 1.6 times as fast as the release (bad6edf3) with 15 KB rows.
With 300 B rows it is 1.06 to 1.09 times as fast, and the runs of the two overlap.

| Goal | Result |
|---|---|
| Start to `ready` 2.5 times as fast as the release | Missed: 1.06 to 1.09 times with narrow rows, 1.38 with secondary indexes, 1.63 with wide rows |
| Copy at 90% of plain inserts | Missed: 44% with narrow rows, where the release has 47%. Not measured with wide ones |

## Method

Each commit built its own program and its own benchmark:

```sh
. scripts/tools.sh; install databases postgresql=18 mongodb=8
export PATH="$tools/databases/bin:$PATH"
go build -o . ./cmd/tidemark ./bench/realdb
./realdb --shards 4 --rounds 1 --scale 0.5 narrow wide
```

The commits took turns, the release first, three times each, with no warm-up and with Tidemark's default settings.
PostgreSQL 18.6, MongoDB 8.3.7 with four shards, and Tidemark shared an AMD EPYC VM with 32 cores and 128 GiB, which ran nothing else. Its host had other tenants.
After each run the benchmark compared every value with the source, and all were the same.

## The copy

Runs are in the order made. CPU is in µs a row.

| 4 M rows of 300 B | Release | b0e9fe50 |
|---|---|---|
| Seconds until ready | 24.02, 20.46, 20.74 | 20.58, 18.98, 17.00 |
| Seconds of the copy | 18.51, 15.86, 15.80 | 16.85, 15.38, 13.72 |
| Thousand rows/s | 216, 252, 253 | 237, 260, 292 |
| Tidemark's CPU in the copy | 9.9, 7.8, 7.5 | 9.9, 9.0, 8.2 |
| Tidemark's CPU until ready | 15.2, 12.2, 12.2 | 14.4, 13.0, 11.6 |
| PostgreSQL's CPU until ready | 6.3, 5.3, 5.5 | 8.4, 8.3, 8.1 |
| MongoDB's CPU until ready | 100.0, 85.7, 83.0 | 82.4, 76.2, 69.1 |
| Tidemark's largest process, MiB | 440, 445, 437 | 523, 514, 489 |

| 100,000 rows of 15 KB | Release | b0e9fe50 |
|---|---|---|
| Seconds until ready | 11.80, 9.10, 9.23 | 5.65, 6.37, 5.61 |
| Seconds of the copy | 9.59, 7.55, 7.68 | 4.94, 5.51, 5.02 |
| MB/s | 156, 199, 195 | 304, 272, 299 |
| Tidemark's CPU in the copy | 241, 196, 187 | 139, 158, 134 |
| Tidemark's CPU until ready | 336, 269, 257 | 153, 173, 145 |
| PostgreSQL's CPU until ready | 116, 103, 98 | 94, 105, 90 |
| MongoDB's CPU until ready | 1,386, 887, 861 | 578, 669, 582 |
| Tidemark's largest process, MiB | 430, 439, 452 | 477, 474, 491 |

Three medians are worse with narrow rows: PostgreSQL's CPU until ready by 51%, Tidemark's CPU in the copy by 15%, and the largest process by 17%. With wide rows that process is 9% larger.

The VM's cores waited for the host for 34, 21 and 19 s in all in the release's runs, and for 27, 24 and 1 s in the others. So the fastest narrow run also had the quietest host.

## Plain inserts, indexes and backlogs

These ran in the same way on a second VM of the same kind:

```sh
./realdb --shards 4 --rounds 1 --scale 0.25 backlog return
./realdb --shards 4 --rounds 1 --schema indexed --scale 0.25 narrow
./realdb --shards 4 --rounds 1 --limits --scale 0.5 narrow
```

| Case | Figure | Release | b0e9fe50 |
|---|---|---|---|
| 4 M rows of 300 B again | Seconds until ready | 19.44, 16.71, 17.62 | 16.01, 17.50, 16.56 |
| | Thousand rows/s | 266, 313, 301 | 313, 283, 303 |
| | Plain inserts, thousand rows/s | 569, 669, 662 | 691, 646, 692 |
| | The copy against plain inserts | 47%, 47%, 45% | 45%, 44%, 44% |
| | Tidemark's CPU in the copy | 7.0, 6.1, 6.4 | 7.4, 8.1, 7.7 |
| | PostgreSQL's CPU until ready | 5.3, 4.6, 5.1 | 7.8, 8.3, 8.0 |
| 2 M rows with three secondary indexes | Seconds until ready | 14.58, 13.51, 14.34 | 10.55, 10.23, 10.36 |
| | Thousand rows/s | 160, 175, 166 | 194, 202, 197 |
| | Tidemark's CPU until ready | 12.5, 11.4, 12.3 | 12.4, 11.7, 11.9 |
| A backlog of 500,000 changes | Seconds until ready | 5.80, 5.66, 5.13 | 5.12, 4.59, 4.84 |
| | Tidemark's CPU | 19.8, 20.6, 18.1 | 19.0, 16.1, 17.2 |
| The same on the way back | Seconds until ready | 5.27, 4.91, 5.69 | 3.68, 3.99, 4.52 |
| | Thousand changes/s | 105, 114, 97 | 138, 127, 112 |
| | Tidemark's CPU | 16.7, 15.3, 18.2 | 17.0, 14.7, 17.4 |
| The copy of 500,000 rows before the way back | Seconds until ready | 3.58, 3.76, 4.06 | 3.82, 3.73, 3.96 |
| | Thousand rows/s | 181, 162, 150 | 152, 150, 144 |

So the copy of narrow rows with no secondary index is no faster than the release's, and the small one is 8% slower.
The copy's time includes the checks and preparation of `start`, and the plain client's does not include any.
The forward backlog's changes a second, and the copy before it, were not recorded.

## The built-in engines against the baseline

With default settings, b0e9fe50 takes 2.5 times as long to a verified cutover as [the baseline](baseline.md), ff6c3e6. The goal of a third of its time is missed.
The baseline has no throttle, and slows production far more. The two took turns on a third VM of the same kind, and no run had a violation.

```sh
./tidemark bench migrate --rows 4000000 --workers 8 --source-nodes 4 --target-shards 4   # b0e9fe50 adds --transfer-fraction 0
```

| | ff6c3e6 | b0e9fe50 |
|---|---|---|
| Seconds to a verified cutover | 10.84, 7.24, 7.47 | 18.69, 22.80, 15.97 |
| Reads' p99 before the start, ms | 13.7, 7.7, 6.2 | 7.5, 6.7, 6.7 |
| Reads' p99 until ready, ms | 170, 106, 158 | 9.3, 12.9, 8.8 |
| Writes' p99 before the start, ms | 15.2, 9.3, 8.1 | 10.6, 9.3, 9.1 |
| Writes' p99 until ready, ms | 91, 65, 116 | 18.7, 29.4, 15.0 |
| Lag p99 in the copy, ms | 219, 91, 62 | 75, 356, 97 |
| Longest pause of three switches, ms | 59, 46, 45 | 34, 67, 32 |
