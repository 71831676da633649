# The size of a batch follows its time

**Batches no longer grow past the usual size.** Only the shrinking is in the product, and a worker's memory is as it was. 26be9230 has the growth, which this entry describes.
No run showed a gain from it. [At the peak](the-peak-once-more.md), the one run with it had a table on the wrong shards, and replay on half of the shards then stood for minutes with their caches over 20% dirty. A run without it had three such tables, and went on.
That is not proof, since the first table was the busiest. But each uncommitted update keeps a page dirty, and 16 MiB of narrow rows are 40,000 of them, where a cache of 1 GB may have some thousands of dirty pages.

## The problem

A feed's batches shared 32 MiB however many shards there were: 0.9 MiB for each lane on eight shards, and 0.25 on thirty-two. A lane commits one batch at a time, so its rate was that size over the time of a commit.
The other end was fixed too. A batch that timed out, or that MongoDB rolled back to free its cache, was sent again whole, for ever.

## The design

`replay/size.go` gives each lane a limit. It starts at the old size, the *usual* one.

| What happened to a batch | The limit |
|---|---|
| It was over half the limit, and took under 2 s | Doubles, but not past what 2 s would carry, 4 MiB, or the lane's share of 16 MiB for its shard. That is only for a sharded MongoDB |
| It took over 2 s | Falls to what 2 s would carry, but not below the usual size |
| The cache had no room for it, or its stored rows did not fit a read | Half of the batch |
| It failed for 25 s | A quarter of the batch |
| It follows one of those two within a minute | Grows by an eighth |

Slowness alone never takes a batch below the usual size. The time may be a link's or a secondary's, which small batches would only pay more often.

**A batch that timed out may still commit.** So the lane first *withdraws* it, by an empty commit from the same cursor. Only one of the two can succeed, and the stored cursor says which. That commit also waits out a shard that is down, so an outage shrinks the size once and not every 25 s.
A feed of one part still fails after 25 s, so that `status` has its reason and another worker may try. Its worker's next feed inherits the smaller size.

**Memory.** A lane holds up to three batches in its queue, one in flight with its encoded forms, and four in its follower. That is about 160 MiB of live heap for each shard while a backlog lasts, and for 16 shards at most, beside the 512 MiB of a worker. It is counted from the code, and was not reached in any run. The worker's fixed limit of 800 MiB is gone, since the collector would have run without end at it.

| Option | Verdict |
|---|---|
| A larger fixed size | Not built. A starved target would time out sooner, and a batch of 9,000 rows meets every load |
| Return a timed-out batch without withdrawing it | Safe, but a late commit would look like another owner's and restart the feed |
| Shrink by time alone | Not built: see above |
| Eight lanes a shard | Built and run once, below. It showed no gain, since the lanes were not the limit there |

## Measured

On a simulated clock, with commits of 300 ms, a lane's batches grow from 0.9 MiB to over 3.

On real servers we drained 1.5 M updates over 300 tables into eight shards of one member, all on 32 cores. Commit 4ffe0402 has that figure, `backlog-tables`. These are single runs, and **they do not compare the builds**:

| Build | Changes a second | Restarts of the feed |
|---|---|---|
| The old size | 147,000 | 0 |
| Growing batches | 59,000 | 3 |
| Those, and eight lanes a shard | 82,000 | 1 |

Each restart idled the machine for 3 s. They came from the first form of the widening of quiet tables, which took a backlog for a hot table, and has since been made stricter. The host also withheld up to 6 cores in the last two runs.

What the runs do show is where the time goes. The parts' pumps had nothing to give in nearly every look, and the dealer waited for the log. The log's goroutine waited for PostgreSQL in about half of the looks, and PostgreSQL spent 8.4 µs a change.
So the dealer and the bookmark are no limit at 147,000 a second, but **one stream of decoding is, and it stands in the way of 200,000**. In the lanes, the commonest wait was MongoDB's work on the groups. The cursor's move was a tenth of that, so we left the round trips alone.

**The gain of growing batches on real servers has not been shown.** It needs lanes that are behind while the shards have cores to spare, which one machine did not give.

**Tests.** `TestASlowStandbyKeepsTheUsualBatches`, `TestABatchThatIsTooMuchShrinksAndGrowsBack`, `TestABatchThatIsGivenUpCommitsOnceOrNever`, `TestAFeedThatFailsLeavesTheNextSmallerBatches` and `TestABatchThatTheCacheHasNoRoomForIsHandedBack`.
The last forces MongoDB's two codes by a fail point. The conflict that only its message tells apart was not forced for replay.

## What is left

- The batch of a meeting cannot be cut, so it is still tried whole.
- A size does not follow its feed to another worker.
We tried to make the shards the limit by giving everything 16 cores, with three runs each of that commit and of the one before this change. All six met our limit of 110 s before they printed a figure.
