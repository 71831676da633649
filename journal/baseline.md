# The baseline

`baseline` is commit `ff6c3e6ed78c`, the first whose code does the whole main job. It has no throttle, and no README yet. Later versions are
measured against it; [the current figures](figures-of-the-built-in-engines.md) have the comparison.

```sh
tidemark bench migrate --rows 20000000 --workers 8 --source-nodes 4 --target-shards 4 --kill-workers 1 --scan
```

That is 20 M rows of 300 B in 900 tables, under 10,000 writes and 50,000 reads a second, with a cutover, a rollback and another cutover.
It ran twice on a 32-core AMD EPYC virtual machine that ran nothing else, with one disk that wrote 1.6 GB/s. The host was shared:
in the first run the machine's processors waited 422 s in all for the host's, and in the second 9 s.

| | First run | Second run |
|---|---|---|
| Start to verified cutover | 50.9 s | 34.4 s |
| Copy | 33.8 s, 592,000 rows/s | 22.4 s, 893,000 rows/s |
| Lag in the copy, p50 / p99 (a worker is killed in it) | 63 ms / 1.43 s | 40 ms / 1.59 s |
| Longest pause in three switches | 798 ms | 47 ms |
| Writes, p99 before / during | 101 / 178 ms | 24 / 170 ms |
| Reads, p99 before / during | 1.26 / 4.16 s; 55,609 refused | 30 ms / 2.13 s |
| Rows loaded twice after the kill, at most | 130,908 | 77,562 |
| CPU seconds: storage nodes, target, workers | 333, 405, 220 | 223, 301, 168 |
| A worker's peak memory | 597 MiB | 548 MiB |
| Acknowledged writes; violations | 643,928; none | 478,147; none |

Every row of both sides was compared with the load generator's own record. `tidemark demo` took 9.4 s on the same machine.

So the baseline is correct and slow: it spends about 35 µs of CPU a row, and reads suffer badly while it copies.
