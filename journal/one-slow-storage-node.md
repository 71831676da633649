# One slow storage node, and one hot key

## The problem

On 1,000 machines one storage node fell behind, and only 42% to 67% of all reads were served. A gateway had one queue for the row store, with 12 batches in flight, and each batch waited
for every node that it asked. Writes had the same fault, since a batch waited for the rows of all its transactions. The node was slow because one key on it had 30% of the traffic.

## Reads

| Option | Why, or why not |
|---|---|
| The side answers each transaction as it ends | Every connector's interface changes, and the connector needs queues and limits of its own |
| **The gateway has a queue for each group** | It had one for each shard already. Expiry, holding and batching stay as they are |

A read of keys in several groups has a queue of its own. That also confines reading at an exact position to those reads: it used to apply to their whole batch.

The first version had each queue ask for its own position. With four groups that cost a gateway a third more packets. Calls for a position are now spaced while more than two callers share them.
They are not spaced for fewer, because in a switch those are the gateway's scouts, and writes wait for what they find.

## Writes

A queue for each group would make each write a call to the primary, which cannot take 80,000 of those a second. So there are two queues. In the first, a write's rows get 250 ms to come,
which is long enough for a second copy to be asked. A write whose rows are late is refused, and goes to the second queue, where it may wait for seconds.
A write in the second queue can wait behind another slow node's.

At first the rest of a batch lost those 250 ms. On 100 machines gateways sent 17 segments a second again during a copy, each after 200 ms, and a batch asks many nodes, so that would be the writes' p99.
Now, once three quarters of a batch's groups have answered, the others get 40 ms more. A store that is slow all over is not asked twice. The second asking should also
make TCP notice a lost segment early; we did not measure that.

`TestAPausedStorageNodeDelaysOnlyItsOwnKeys` fails with one queue: transactions run out of their 4 s.

## The hot key

| Who sent it many times | Now |
|---|---|
| A gateway, in one call for rows | It asks once |
| A gateway, reading a write's row for the primary | It remembers its own recent writes, and skips rows that the primary must still have |
| The primary, in the log's slices | It sends the last write of each entry |

The plan was the last write of each slice. That would be wrong: a read of several keys is answered as of any one entry, so a node needs each entry's last write. That is enough, since the
primary makes at most about a thousand entries a second, where the key has 24,000 writes. Workers still get every change, which `every_version` and the proof need.

With one hot key, 16 nodes and 30,000 transactions a second through one gateway, the storage nodes sent 200 bytes for each operation in place of 300, and the primary 99 in place of 109.
That is one run each, with all of the hot key's writes from one gateway. It was not run on 1,000 machines with a single hot key.

## Hanging up made it worse

A reader of the log hung up after 450 ms of silence, to try another replica. With one replica that only throws away what is on its way, and has a primary that is late send it again.
It now waits 5 s there. That was reasoned from a round trip of 3.4 s in the first collapse, not measured.
