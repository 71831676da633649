# Figures of the throttle, up to v0.6.0

**No run has shown the 10%, and [some have missed it](figures-on-many-machines.md#with-default-settings-and-three-replicas) on separate machines too.** All runs had shared hosts, and the traffic was open loop. Cells with two figures are reads / writes.
[Benchmarks](../internal/tool/bench/doc.go) says how growth is measured.

These are three runs each on a VM of 32 cores. The built-in source had four, and PostgreSQL shared all of them with the target and the workers. [The journal](a-share-steered-by-queues.md) has the commands and the controls.

| Default settings | Speed | Growth of p99, % |
|---|---|---|
| A built-in source under 54,000 requests a second, with 1.5 M rows | Ready after 12 to 16 s, against 3 to 4 with the throttle off | 22 / 30; 53 / 37; 58 / 53 |
| A lone PostgreSQL under 18,000 calls a second | 7 to 11 MB/s in the first 15 s | 324 / 253; 1,517 / 762; 333 / 267 |
| The same with a standby | 18 to 19 MB/s | 259 / 194; 302 / 178; 816 / 515 |

With four cores of its own, about 40% busy, PostgreSQL felt this in steps of a few seconds. [The journal](what-slows-the-primary.md) has every run.

| Part | Growth of p99, % |
|---|---|
| A plain reader of the log, for comparison | 5 to 35 / 12 to 81 |
| `start` | Reads' p99 is 34 to 97 ms while it runs, and about triples for a few seconds after |
| Replay and its proof, with no standby | 8 to 38 / 25 to 127 |
| An unbraked copy at 14 to 19 MB/s, with no standby | 216 to 446 / 130 to 368 |
| The copy from a standby; the sweep. One run | 28 / 212; 86 / 118 |
| No migration, while 16 other cores of the VM compute. One run | 273 / 335 |

The runs below had an earlier brake, which steered by trials of p99.

## Built-in engines on 35 machines

Three replicas of the primary (4 cores each), of 4 storage groups and of 3 shards (2 cores each), with 4 workers, 3 gateways and 3 control nodes. The target was the limit.
The run is from before readers sent their files. It is `tidemark bench migrate $CLUSTER --rows 10000000 --writes 6000 --reads 30000 --transfer-fraction 0 --switches 1`.

| | To a verified cutover, s | p99 before `start` and until ready, ms |
|---|---|---|
| **Default settings** | **49** | 44 to 42 / 50 to 47 |

With no migration, p99 on these machines moved by 40% between stretches. So the run shows no harm, and cannot show that it is under 10%.

## Built-in engines on one machine

`scripts/slowdown` gave the source 4 cores of a 32-core AMD EPYC VM, under 10,000 writes and 50,000 reads a second, which kept them about 85% busy. Wide rows had 500 and 2,500.
Each cell lists three runs, of three rounds or of two. One run's growth is good to about 25 points, and the host was busy during the first.

| | Start to ready, s | Growth of p99, % |
|---|---|---|
| **1.5 M narrow rows** | **7.3 to 13.5, median 10.5** | **47 / 52; 11 / 20; 24 / 24** |
| Their control | | 2 / 5; -20 / -27; 16 / 27 |
| The same rows with `max_slowdown: 1000%`, which never brakes | 7.3 to 11.1, median 8.4 | 49 / 49; 11 / 31; 24 / 23 |
| 60,000 wide rows | 6.6 to 11.9 in four rounds, and over 15 in two | 51 / 58; 25 / 51; 40 / 56 |

A migration of another cluster, on other cores of the same machine, raised the reads' p99 by 26% in the mean of six runs. So one machine cannot show much less than that.
The first second of a migration of 900 tables has about +30%.

With three replicas of everything on the same 32 cores and one disk:

```sh
tidemark bench migrate --workers 4 --source-nodes 2 --target-shards 3 --replicas 3 --rows 3000000 --seed 71 \
  --writes 6000 --reads 30000 --transfer-fraction 0 --switches 1 --hold 200ms
```

| | To a verified cutover, s | Growth of p99, % |
|---|---|---|
| **Default settings** | **42; 33; 36** | **28 / 75; 48 / 84; 37 / 100** |

## PostgreSQL

[What the primary pays](figures-postgresql-to-mongodb.md#what-the-primary-pays) has the figures for a source with a standby.

On a PostgreSQL with no standby, scans alone add 10% to the p99 at 7.5 MB/s for each of the server's cores, and replay alone adds 28% to 54%.
So no setting keeps a busy one within 10%. [The journal](short-statements-on-a-busy-postgres.md) has those runs.
