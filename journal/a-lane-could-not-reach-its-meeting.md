# A lane could not reach its meeting in one commit

**Found by** the tester of replay (a model), on two real shards, with plain SQL between `pause` and `resume`.

**How it showed.** The backlog had 1,500 swaps of a unique value in a table with many lanes. Each came with 10 versions of one row of a table with `every_version`.
Replay fell to about 300 changes a second, and was not ready in 45 s. `status` reported drift, and advised correcting or deleting a sound row on the source. No write was lost, and it healed by itself.

**Cause.** A sharded MongoDB [takes 200 versions of a key in a commit](many-versions-crashed-a-shard.md), so the hot row's lane fell thousands of versions behind the others.
A meeting's goal is as far as any lane has come. That lane needed many commits to get there, and in each its rows collided with those of the lanes ahead. It put them on record and passed them.
They then kept their old values, so more rows collided, at the goal too. MongoDB names one such row in a try, which is why replay crawled.

The cut also fell wherever the 201st version was, which may be in the middle of a transaction.

## The options

| Way | Verdict |
|---|---|
| Commit the versions first, and the colliding rows at the goal | No. One cursor stands for both. After a crash, either versions would come twice or the rows never |
| Put the rows on record, and write them at the goal too | No. Sound rows would still be on record, and each would still cost a try |
| Fixed stops in the log, which all lanes wait at | No. The hot lane would wait for lanes that space their batches. Stops of each lane's own would halve the step with two hot lanes |
| **No lane goes further than each of its part can come in one commit** | Built |

None of the first three was built or measured.

**Fix.** Each lane's `stride` counts the versions that it has been given and has yet to commit. Where they stop fitting is its end, and the earliest end is the part's horizon, which no lane passes.
So every goal is within one commit of every lane. An end falls between two transactions, unless one alone has too many versions, or the lanes were already allowed into it.
While a lane keeps up it has no end, and nothing waits. A part now gives a stretch of the log to all its lanes before it waits for room, or a full lane at the horizon would starve the one that it waits for.

| Test | Fails without |
|---|---|
| `TestValuesChangeHandsBesideABacklogOfVersions`, with one hot lane and two, and new owners | The whole fix; the horizon alone; the end of a transaction alone |
| `TestALaneThatWaitsWithAFullQueueStarvesNoOther` | Giving to all lanes first |
| `TestLanesThatWereLeftFarApartMeetWithinTheLimit` | The old way to a goal, which stays for that case |

**On the real pair.** The tester's case, twice with the fix and once without between them, on a machine that other tests kept busy. Seconds from `resume` until ready:

| | Without | With |
|---|---|---|
| The swapping table has one lane | 2 | 5, 3 |
| It has many, and there are no versions | 2 | 2, 2 |
| It has many, beside the versions (twice in a run) | 45, and not in 47 | 11, 11, 4, 4 |
| Keys reported as drift | Up to 189 | None |

The first row may be the cost below, or the machine: the tester's own run had 12 s there without the fix.

**Cost.** Behind a backlog of one key's versions, the part's other lanes commit as often as the hot one, in smaller batches. The part was never faster than that lane. A busy shard's cost was not measured.

## What is left

- A meeting whose batch the closed side has no room for [still goes in pieces](a-meeting-could-not-split-its-batch.md), and gives up the rows that collide on the way. No horizon can foresee that, and a lane that is ahead cannot go back. `TestAMeetingThatIsTooLargeForOneCommitAccusesNoSoundRow` is expected to fail.
- Lanes that v0.7.0 left far apart meet the old way, once.
- By reading, a batch can still end inside a transaction, where the log or a batch's size cuts it. That matters only for a rule that the live side does not hold after each write, such as a deferrable one on the way back. It was not tried.
