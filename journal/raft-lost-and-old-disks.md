# A replica never trusts its own disk

## Problem

Raft assumes that a replica keeps what it synced. One that returns with an empty disk, or last week's copy, breaks that in three ways:

1. It helps to elect a leader that lacks an entry it had acknowledged.
2. It votes twice in one term, or obeys a leader that it had helped to depose.
3. The leader still counts its old acknowledgements, and sends a commit index past its log. The library then panics.

An old disk looks like a good one, so every start must be treated as one.

## Options

Only the last was built. The others fell to reasoning.

| Option | Why not |
|---|---|
| Remove the member and add it under a new id | Needs someone to notice the loss, and nobody can for an old disk. |
| Ask one peer | The entry may be on the other. That peer may even be a deposed leader that does not know it yet. |
| Abstain until a leader has caught the replica up | After a restart of all three, all abstain. |
| Force an election at each start, to reset the leader's records | A restarted follower would pause writes. |
| **Ask both peers twice, and vote as they would** | Chosen. |

## The rule

Each run of a replica has a random number. Messages are from one run and for one run, and all others are dropped.

1. Wait until both peers count only this run. A leader does that by removing and adding the member in its own memory, which resets its record.
2. Ask both again for their term and their last synced entry. The later entry is the *floor*.
3. Take the highest term, with the vote in it used up.
4. Neither ask for nor give a vote for a log below the floor.

The second question matters. With only one, a leader could commit on a forgotten acknowledgement after the other peer had answered.
A peer learns a run's number only from the reply on its own connection. Taking it from a request would let a dead run's late request, read by a paused peer, shut out the live run.
The floor may be an entry that never committed, on a disk that is then lost. So a replica below its floor asks again each second.

## What stays available

| Case | Outcome |
|---|---|
| One replica down, cut off or paused | The other two go on. |
| One restarts, with any disk, and the others are up | No election, unless it led. It catches up from the log or a snapshot. |
| First start, or all three restart, with at most one disk lost or old | Serves once all three are up. |
| One restarts while another is down | **Waits** for the other. If that machine is gone, start it anywhere, at its address, with an empty folder. |
| The leader dies before a restarted replica has its last entry | The third is elected if it has that entry. Otherwise the group waits. |
| A second disk is lost before the first has caught up | Acknowledged entries can be lost. |
| Every disk is lost, the group begins again, and one replica then gets a disk from before | It refuses to start, and says why: each life of a group has its own terms ([fault-tests.md](fault-tests.md)). |
| Every replica of a group, or its only one, gets an old disk | Cannot be seen here. [Its callers see it](a-shard-that-goes-back-in-time.md). |

## Evidence

Each part was taken out in turn.

| Taken out | Result |
|---|---|
| The survey | `TestLostDiskCannotOutvoteAnEntry` loses an acknowledged entry, with an empty disk and with an old one. That variant always runs. |
| The floor | The same test fails. |
| The leader's reset | `TestWipedFollowerRejoinsItsLeader` panics: `tocommit(22) is out of range [lastIndex(0)]`. |
| Asking again | `TestUncommittedEntryOnALostDiskBlocksNoElection` never gets a leader. |

No test isolates the second question or the used-up vote; they rest on the argument above.
`go test -run RandomFaults -seeds 60` made 900 faults (restarts, one-way cuts, torn tails, empty and old disks) over 348,713 entries, with no violation.
