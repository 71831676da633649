# What bends at hundreds of shards

The design size is 1,000 machines. No run came near it. The largest were 223 processes on one machine, and 24 nodes on 12
machines in the fault tests; more machines could not be had. This is what the first showed, and what arithmetic says
comes next.

## The run

At commit `26bcc22`: 100 target shards, 60 storage nodes and 60 workers, with 2 M rows in 900 tables under 2,000 writes
and 2,000 reads a second. The 32 cores were shared with other work, and the load average reached 470, so the times say
little. It reached a verified cutover in 29.8 s and switched three times, with a longest pause of 804 ms and no violation.

| Seen | Cause, going by the errors logged | Change |
|---|---|---|
| 13% of the rows were discarded | One shard that answered late failed its chunk. The walk then loaded its three chunks in flight again, on every shard | A load is sent again to its own shard for 3 s first |
| "Another owner moved the lane" on many workers at once | The leader itself had stalled. It took every worker for silent, and dealt the feeds out again | A leader that was held up starts everyone's silence afresh |

The run was not repeated after these two changes.

## Telling workers how far replay has come

A chunk scatters over all shards, and each part waits for that shard's cursors. Reading them takes two or three calls for
each load, so at 400 shards most calls would be polls. That is a count, not a measurement.

| Option | Calls for each chunk at 400 shards | Cost |
|---|---|---|
| Poll each shard | 800 to 1,200 | |
| Send the watermark with the load, and have the shard wait | 0 | The hold would be written in every target connector, and waiting loads would fill the shards' memory |
| **The leader sends the least cursor of all lanes with its orders** | 0 | About two heartbeats of delay |

Past 16 shards a worker waits up to 1.5 s for that announcement, and then polls, so one slow shard does not hold up the
rest. The run above had this already.

## Expected next

- A chunk stops growing at 16 MiB, so past 500 shards each load is under 32 KiB, with a synced write for each. Loads would have to be gathered across chunks.
- Every worker connects to every shard and storage node.
- A gateway's batch of reads scatters too, so the calls approach one for each read.
- The primary fetches its cache misses from hundreds of storage nodes in batches of a few rows, and sends about 700 slices of its log.
- The leader saves all progress as one record twice a second. etcd refuses a record over 1.5 MiB.
