# PostgreSQL and MongoDB hash long values for the sweep

## Problem

A wide row crossed the workers' links four times: twice in the copy, and twice to be proven. An [earlier entry](mongodb-sweep-in-one-pass.md) turned hashes down, because a hash of a whole row needs a second mapping in one of the servers.
A hash of a value that goes into its document byte for byte needs none, as [the built-in pair](a-sweep-of-hashes.md) shows. MongoDB 8.3 can compute one.

## Options

| Hash of 15 KB in a pipeline, through a router to one shard | µs, two runs | |
|---|---|---|
| None, only the size | 5, 6 | The floor |
| xxh64 | 12, 15 | PostgreSQL lacks it |
| **SHA-256** | 25, 23 | Both have it, and the processor has instructions for it |
| MD5 | 35, 37 | The guess was that it would be the cheap one |

- A value is hashed if it is as long as its hash or longer, so a stored hash does not pass for its value.
- `$hash` gives one result for a string and for binary values of any subtype. So only a value of the column's own type is hashed, and the mapping refuses any other as before.
- PostgreSQL hashes what it would have sent. A cast to `text` would drop the trailing spaces of a `bpchar`, and hide a copy that lost them.
- A task picks its columns from the first 64 KiB of its range, so narrow tables pay for no pipeline. The threshold of 2 KiB is a judgement, and was not tuned.
- The server's version does not say whether it can hash: 8.3 under the feature compatibility version of 8.0 refuses with code 224, and 8.0 with 168. One empty query asks.
- For `jsonb`, comparing the stored BSON with the row's own would have been fast, but it would not catch a mapping that loses something. It is still mapped back, in one pass over each string where there were three.

## Numbers

`verify --full` on two shards and three cores of a loaded machine. One commit was built with and without the changes, and the two ran in turn, three times. Each figure is the median of a run's three sweeps.
Each shape meets only one of the changes, but for the map, which is under 1 µs a row.

| Change | Figure | Without | With |
|---|---|---|---|
| Hashes, 12,000 rows of 15 KB | Bytes that the workers read, a row | 30,270, 30,250, 30,267 | 470, 474, 472 |
| | The workers' CPU, µs a row | 63, 46, 54 | 23, 26, 24 |
| | The routers' | 82, 54, 77 | 34, 44, 38 |
| | The shards' | 127, 83, 117 | 88, 98, 99 |
| | PostgreSQL's | 35, 31, 34 | 34, 39, 34 |
| Strings checked by the word, 5,000 `jsonb` values of 15 KB | The workers' | 138, 174, 152 | 86, 138, 96 |
| No map of a chunk's keys, 300,000 rows of 300 B | The workers' | 3.9, 3.9, 4.1 | 3.4, 3.0, 3.2 |

A sweep took 1 to 3 s, so these include what the idle processes spend. The servers' figures moved by a third with the machine's load alone, and were lower in two of the `jsonb` runs with the change: about a fifth is the safer reading of that gain.

## What is left

A narrow row still costs about 12 µs over all processes, three quarters of it in the servers, and its values are too short for hashes to help. MongoDB 8.0 and `jsonb` send whole values.
After a cutover only the scrub hashes, and `verify --full` does not.
