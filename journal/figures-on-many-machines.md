# Figures of the built-in engines on 25 to 1,000 machines, up to v0.6.0

These figures are of the built-in engines on separate virtual machines, with 900 uneven tables. Each is from one run, on shared hosts whose speed varies by over twice from day to day.

## With default settings and three replicas

Storage nodes, shard replicas and workers had 1 core each, the three control nodes 2, and the gateways, the primary's three replicas and the load generator 4. Round trips took 4 ms or more.
Storage nodes had `--cache-bytes 134217728`. Each run cut over, rolled back and checked every acknowledged write, and none found a violation.

```sh
tidemark bench migrate $CLUSTER --rows 17000000 --writes 5100 --reads 25500 --switches 2
```

| Rows of 300 B | 36 machines | 129 machines | 129, with faults |
|---|---|---|---|
| Storage groups, shards, workers, gateways | 4, 4, 4, 1 | 17, 17, 16, 4 | The same |
| Rows | 4 M | 17 M | 17 M |
| Writes and reads a second | 1,200; 6,000 | 5,100; 25,500 | The same |
| Copy, s | 38 | 48 | 37 |
| Start to verified cutover, s | 54 | **65** | 55 |
| Lag p99 in the copy, s | 0.36 | 0.30 | 0.65 |
| Reads' p99 before `start`, and until ready, ms | 28, 52 | 47, 44 | 53, 49 |
| Writes' p99, likewise | 36, 59 | 37, 57 | 65, 61 |
| Longest wait of a write at the cutover and at the rollback, s | 0.18, 0.45 | 0.82, 1.08 | 0.63, 0.65 |

Among 129 machines, each storage node, shard replica and worker did 84% as much as among 36. p99 did not stay within 10%, and a switch did not stay under 250 ms.

In the run with faults, a worker, a shard's replica, a control node and a replica of the primary were killed before the cutover, none chosen as a leader, and a storage node and a gateway were frozen for 6 s.
No call waited over 3.3 s, and 771 writes ended with an unknown outcome.

## On 25 and 1,000 machines

These runs had one replica, **the throttle off** and no transfers between accounts, on builds shortly before v0.2.0. Each copies, proves, cuts over, rolls back, plants drift, and then checks every acknowledged write on both sides. None found a violation.

| Rows of 300 B | 25 machines | 1,000 machines |
|---|---|---|
| Storage nodes, shards, workers, gateways | 8, 7, 6, 2 | 342, 341, 256, 59 |
| Rows | 77.5 M | **3.1 billion** |
| Writes and reads a second | 2,000; 10,000 | 80,000; 400,000 |
| Copy, s | 55 | 157 |
| Start to verified cutover, s | 75 | **220** |
| Verified rows a second for each machine | 41,500 | 14,100 |
| Lag p99 in the copy, s | 0.68 | 1.26 |
| Reads' p99 before `start`, and until ready, s | 0.01, 0.03 | 0.15, 0.25 |
| Pause of the cutover and of the rollback, s | 0.06, 0.30 | 0.32, 0.44 |
| Planted drift named after, s | 0.07 | 0.37 |
| Control node busy | 3% | 20% to 23% |
| Acknowledged writes | 0.23 M | 22.4 M |

| Rows of 15 KB, under 2 writes and 10 reads a second for each machine | 25 machines | 1,000 machines |
|---|---|---|
| Storage nodes, shards, workers | 6, 7, 8 | 257, 341, 341 |
| Data | 13.5 GB | 720 GB |
| Copy, s | 21 | 112 |
| Start to verified cutover, s | 23 | 163 |
| Copied and verified, GB/s | 0.58 | 4.4 |

Among 1,000 machines each did a third as much as among 25. The network is a tunnel that runs on the machines' own cores, and [its bare rate](../bench/machine/main.go) fell to 44%, with 53 senders.
Lag reached 14 s in the sweep, and the proof was 28 s old after the cutover. [The causes](a-thousand-machines.md) have been mended, but not tried again at that size.

On 250 machines, killing 6 of the 63 workers in mid-copy cost 0.3% of the time. On 100 with three replicas, the control leader, the primary and a shard's leader were each killed
in a cutover and in a rollback, and no write waited over 1.6 s.

### Repeating a run

Storage nodes, shards and workers have 1 core and 4 GiB, but on 1,000 machines the last storage node has 4 cores.
Gateways have 4 cores, which they share with a load generator, and the primary and the control node 8.
Every node has [`GODEBUG=schedtrace=2000000000`](../docs/deployment.md#the-built-in-engines), and storage nodes `--cache-bytes 134217728`.
Each gateway's machine runs [one share of the traffic](../internal/tool/bench/doc.go):

```sh
tidemark bench migrate $CLUSTER --rows 3100000000 --shares 118 --share 0 --writes 1356 --reads 6780 --switches 2 --hold 8s --drift --max-slowdown off --transfer-fraction 0
tidemark load          $CLUSTER --rows 3100000000 --shares 118 --share N --writes 1356 --reads 6780 --after-switches 2 --duration 18s --transfer-fraction 0
```

Latencies and pauses are those of share 0. A share that ends while the planted drift stands reports it, and exits 1.

## What bends

- **The slowest shard paces the copy and the sweep,** since every chunk goes to every shard. Give all shards like machines.
- **A byte costs more among hundreds of shards.** A shard's part of a chunk is then 80 KB, where it is 300 KB among seven.
- **Reads take about 100 ms** with hundreds of one-core nodes at the peak, because [gateways gather them](../docs/gateway.md) into fewer calls.
- **One table's appends all fall on one storage node.** The ledger's largest table makes about 1,500 a second at the peak.
- **A switch waits for the slowest shard,** once in each of its rounds.

## Sizing

Divide the rows by the seconds that you have, and take the first size that reaches that rate. The times are projections from [the slowest run](a-thousand-machines.md#every-run-of-the-climb) at each size.

| Machines | Verified rows a second | 100 M rows | 1 billion | 3.1 billion | Writes a second, as run |
|---|---|---|---|---|---|
| 25 | 0.42 M | 4 min | 40 min | 2.1 h | 2,000 |
| 100 | 1.8 M | 1 min | 10 min | 30 min | 8,000 |
| 250 | 3.5 M | | 5 min | 15 min | 20,000 |
| 1,000 | 14 M | | | 4 min | 80,000 |

| For | Allow |
|---|---|
| Wide rows | 4.4 to 9 MB/s for each machine. 48 TB on 1,000 machines is a projected 3 hours, if their disks hold it |
| The default throttle | [Many times as long](../docs/limits.md#the-throttle) on a source with nothing to spare |
| Three replicas | Three machines for each storage group and each shard |
| Storage nodes, shards and workers | Cores as 4 to 4 to 3 for narrow rows, and 3 to 4 to 4 for wide ones |
| Gateways | One core for each 2,000 reads and writes a second, with hundreds of nodes behind them |
| The primary | 8 cores at 80,000 writes a second, which kept it 58% busy. It took in 23 MB/s and sent 77 |
| Control nodes | 2 cores for 25 machines, and 8 from 250 |
| Damage that no log shows | [The scrub's nodes and budget](figures-of-the-proof.md#at-48-tb) |

**With one primary,** as in PostgreSQL, the databases set the pace, and more workers do not add to it. At [the rates measured](figures-postgresql-to-mongodb.md)
on eight shards, copying 1 billion narrow rows takes about an hour, and each TB of wide rows about 3 hours; the sweep comes after that.
[Standbys](../docs/postgres.md) can take the reads of the copy. The one log carries 80,000 writes a second, and has to be kept for as long as replay is behind.
