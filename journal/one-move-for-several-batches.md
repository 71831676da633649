# One move of the bookmark covers several batches

## A wrong guess

[On 32 machines](where-the-time-goes.md) all lanes went at about one pace, and a worker's dump had a part's pump waiting in `queue.push`. We took that for the slowest shard holding up the reader.
But each part has its own pump, and one that is behind [spills to a file](one-shard-stopped-all-lanes.md). In the five dumps of runs A and B the reader was never waiting for a part, and eight or nine of the nine pumps had nothing to give.

In two of them the reader waited for the log. In three it waited for the live side to store the bookmark, twice with the next batch ready. So it did in the one dump of the way back.
Every batch, of about 1 MiB from PostgreSQL and 4 from MongoDB, had a durable write of its own, one after another. That caps the rate at a batch for each commit, however idle the shards are.

| Option | Verdict |
|---|---|
| Larger batches | Each connector would need it, and the lanes would get their changes in larger lumps |
| Move the bookmark beyond what has been read | It would vouch for a history that no reader has seen |
| **Read three batches ahead, and cover all that have been read** | Chosen. It costs the memory of three batches, and nothing while a move is quicker than a batch |

With a batch every 10 ms and a move that takes 40, on a simulated clock, 1,000 batches take 401 moves in place of 1,000.
A few dumps do not show how often this was the limit, and it has not been timed on real servers.

**Test.** `TestOneMoveCoversTheBatchesThatGatheredDuringTheLast`.
