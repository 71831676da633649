# A collection's chunks were dealt in another order

**Found by** [the peak on separate machines](the-peak-once-more.md). With 99% of the rows copied, replay stood on half of the shards, and the lag passed 120 s. Lanes' commits ran out of time, and a quarter of all commits were in two phases.

**The cause.** A lane writes to one shard only because [MongoDB deals every new hashed collection's chunks in one order](mongodb-one-shard-for-each-transaction.md). Here that was shards 2, 7, 1, 6, 5, 0, 4, 3. The busiest table had 0 to 7, so nearly every batch spanned two shards. In the next run, three tables of twenty had that order.
Its `shardCollection` had taken 4 s, among those of 880 small tables. We believe that MongoDB begins a step again when it is busy, and then deals to a sorted list. We did not confirm that in its source.
Staging collections used to be made at the copy's start, on an idle cluster. Since tables open in turn, they were made in the middle. An earlier release could meet the same, less often.

We first blamed the larger batches alone, and then the balancer, which had moved nothing. The prepared transactions in the oplog named one table.

**The fix.**

- A staging collection is made as soon as its table is wiped, before the small tables' collections. An opening also no longer shards the notes' collection again. Both had waited for seconds behind the others, while the workers had nothing to do.
- Its chunks are then compared with the lanes' shards, by `explain`. If they are the same shards in another order, it is dropped while still empty and made again, up to three times.

| Eight shards, 80,000 writes a second, one run each | Before | After |
|---|---|---|
| Tables in another order | 3 | 0 |
| Commits in two phases, through one router | 7,105 of 24,400 | 46 of 15,100 |
| Seconds to 80% of the rows | 65 | 49 |
| The copy, s | 103 | 89 |

The two parts were not timed apart, and the second may not have had to act.

**The test** is `TestPlacement/AMisdealtStagingIsMadeAgain`, which has two chunks trade shards first.

**A fault in the fix.** At first every wipe made the next staging collection. But `leave` wipes too, and so left an empty one behind, which `TestStagedCopyOutlastsWritesKillsAndChanges` found. Now the copy asks for it, at the same moment. The peak was timed with the first form.

**What is left.** A table that is not staged, and the notes' collection, are not checked. They are made at the start.
