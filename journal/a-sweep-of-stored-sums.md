# Under the brake, the first sweep reads the source's stored sums

## Problem

A busy source is read twice, for the copy and for the sweep, and under the brake each reading takes as long as the other.

## Options

| Option | Why, or why not |
|---|---|
| One sum for each range, from each store | The stores hold different bytes, so a worker would have to keep a pair of sums for each chunk. At 7,000 changed keys a second nearly every chunk is out of date |
| Compare each chunk with the target just after loading it | It reads the source once, but by the copy's own path, so it cannot see a range that the copy skipped |
| **Send the sum that the node stored with each row** | It is about 20 bytes a row, in other files than the rows. The worker maps each document back and sums that |

The last finds a skipped range, a missing, changed or extra document, and a mapping that loses something. [An earlier entry](a-sweep-of-hashes.md) refused checksums as
what the writer believes. That holds for the target, whose documents are still read. For the source, the sum is what the application
wrote. What goes unseen is silent damage to the source between the copy and the sweep. The target then has the right row, and the scrub names the key.

## Numbers

| | Hashes | Sums |
|---|---|---|
| 35 machines, 10 M rows, not braked: the sweep, s | 5, 7, 9 | 15, 17, 19 |
| One machine, 2 M rows in 900 tables, limited by the reader: start to ready, s | 7.4, 8.2, 9.0 | 7.4, 7.5, 9.1 |

Whole documents cross the network in place of digests, so sums lose wherever the target or the link is the limit. They were on for all traffic at first, and are now
used under the brake, or where a worker's copy waited twice as long for scans as for anything else. The brake counts a sum as a quarter of its row, which is an estimate from a profile.
Once [workers read the files themselves](checkpoints-without-a-flush.md), sums took a migration of a busy source from 14 s or more to 11.5, in the median of nine.
