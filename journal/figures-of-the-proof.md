# Figures of the proof, up to v0.6.0

Single runs on a 32-core AMD EPYC VM that other work shared, with 2 workers and one replica.
The data is one table of 18 B rows. Traffic is open loop, through a gateway: five reads
to a write, and 30% of the writes on 100 keys.

## Time until the key is named

On 18 of the cores. Each cell has the time with the source live, and then with the target live.

```sh
go test ./test/e2e -v -parallel 1 -run TEST/built-in -proof-filler 1000000 -proof-writes 80000
go test ./test/e2e -v -parallel 1 -run TEST/databases -proof-filler 200000 -proof-writes 2000
```

| Drift | `TEST` | Built-in engines | PostgreSQL and MongoDB |
|---|---|---|---|
| Changed, missing, extra, resurrected and swapped, all six keys | `EachKind` | 0.49 s, 0.51 s | 0.31 s, 0.20 s |
| Replay drops a very hot key's changes | `VeryHot` | 0.48 s, 0.26 s | 0.47 s, 0.47 s |
| Replay corrupts them | `VeryHot` | 0.42 s, 0.42 s | 0.47 s, 0.42 s |
| Replay corrupts just one of them | `OneBadWrite.*/corrupted` | 0.05 s, 0.05 s | 0.14 s, 0.16 s |
| The copy skips a range, from the start of the copy | `CopySkipped` | 5.1 s | 4.6 s |
| Changed, removed and added with no log entry | `SilentDamage`, with no pair named | 1.6 s, 1.7 s | See below |

The built-in engines took all 80,000 writes a second, 204,000 to 322,000 of the 400,000 reads offered,
and 9,968 more writes to the very hot key. The databases took only 4,540 of that key's 10,000.
`OneBadWrite` ran on a busy machine with `-proof-writes 20000`, all of which the built-in engines took, and 9,986 to the very hot key.
The databases took 1,613 of those, and 6,093 to 9,001 with no other traffic.

`-run DamagedFile` flips a bit in a node's largest data file, cuts it to a quarter, or removes it. It does each on both engines, live and closed,
with 20,200 rows. With one replica every lost key was named in 1.9 to 8.9 s. With three, the finding came in 1.9 to 5.6 s.
A flipped bit lost 170 to 347 rows.

The remaining figures are from a machine under a load average of 20 to 200, so their times are slow ones. The period's are from all 32 cores, under one of 30 to 80.
Each is `go test ./test/e2e -run '^$' -benchtime 1x -bench` followed by what is given.

## The period

`Period -proof-filler 1000000 -proof-writes 500`, with the default throttle:

| Pair | `check` foretold | `status` reported: source, target | A lost key was named after |
|---|---|---|---|
| Built-in engines | 5 to 49 s | 8 s, 24 s | 22 s |
| PostgreSQL and MongoDB | 104 to 238 s | 107 s, 110 s | 29 s, being early in the table |

The benchmark fails if a period is over the range, or under half of its start. A busy database that the brake holds to [its floor](../docs/limits.md#the-throttle) takes longer still.

## The cost of following

`Follow -proof-filler N` counts the bytes that the workers receive for each change, for replay and its proof together,
at 1,000 writes a second. The live side is read only through its log.

| Live side | From the live side: 200,000 rows, 2,000,000 | From the closed side: 200,000 rows, 2,000,000 |
|---|---|---|
| Row store | 102 B, 96 B | 41 B, 41 B |
| Document store | 102 B, 101 B | 26 B, 26 B |
| PostgreSQL | 217 B, 217 B | 1,565 B, 1,408 B |
| MongoDB | 792 B, 982 B | 443 B, 448 B |

The databases' figures vary by a quarter between runs. At this rate a batch has only a few changes, so they include much of each call's framing.

Reading a version before it is replaced slows the replay of a backlog into the row store by about a quarter.
[The journal](every-version-read-back.md#cost) has the runs in each direction.

## False reports

[The fault drill](the-drills-of-earlier-releases.md) fails on any mismatch, wrong version or finding of damage in `status`, which it reads ten times a second.
Its run on one machine made no false report.

The drill fails, within 2 minutes, a build whose lanes expected stale versions, and one that tried
every hot key and ignored the changes since the verdict's read.

## A million mismatches

`Mismatches -proof-filler 1000000`. The repair runs under 2,000 writes a second on the built-in engines, and 200 on the databases.
A full sweep then finds nothing.

| Live side | Found | Listed | Repaired | Peak memory: control node, a worker |
|---|---|---|---|---|
| Row store | 132 s | 35 s | 74 s | 1,239 MiB, 462 MiB |
| Document store | 103 s | 29 s | 191 s | 1,197 MiB, 407 MiB |
| PostgreSQL | 425 s | 83 s | 834 s | 1,273 MiB, 469 MiB |
| MongoDB | 454 s | 87 s | 384 s | 1,388 MiB, 393 MiB |

`Halt -proof-filler 2000000` halted at 1,506,308 mismatches, and listed them in 42 s. `recopy` returned in 0.08 s, and the migration
was ready 56 s later. The control node held 1,495 MiB at the halt, and 1,602 MiB at most.

The control nodes' memory grows with the mismatches, up to `max_mismatches`.
Workers and the `verify` command hold a fixed amount.

## At 48 TB

One node scrubs this much on one thread, unpaced, from memory. Each range is three runs on 18 shared cores.

| Benchmark | Row store | Document store |
|---|---|---|
| `Scrub -proof-rows 4000000` (300 B rows) | 377 to 420 MB/s | 1,828 to 1,973 MB/s |
| `Scrub -proof-rows 150000 -proof-width wide` (15 KB rows) | 648 to 776 MB/s | 4,077 to 4,345 MB/s |

A 4-minute pass over 48 TB reads 200 GB/s for each copy of each side. The rest of this section is a
projection from the slowest runs with 15 KB rows. The disks have to deliver the rate too.

| Nodes for one copy of one side | Each reads | Share of one core: row store | Document store |
|---|---|---|---|
| 310 | 645 MB/s | All, which is the most that a node's scrub uses | A sixth |
| 500 | 400 MB/s | Three fifths | A tenth |
| 1,000 | 200 MB/s | A third | A twentieth |

So the 10 minutes need at least 310 storage nodes for each copy of the row store. Each copy of the document store needs
50 shards, or 200 if a disk gives 1 GB/s. With a lower budget, the period grows in proportion.
Finding the key of a *removed* row also reads all of that table's keys on the
other side. No single PostgreSQL server can be swept at these rates: its period
is its size over the rate that it can spare.
