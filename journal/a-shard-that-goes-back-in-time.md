# A shard that goes back in time

## Problem

A replica with an old disk learns that from its peers ([raft-lost-and-old-disks.md](raft-lost-and-old-disks.md)). When every disk of a
group is old or empty, nobody in the group knows. Five new tests showed it on the first release: with the target or the row store put back
to backups, all 32 accounts were served with an old balance. So they were after `finish` and with one replica, and an emptied shard
answered that they did not exist. A running migration halted some seconds later, but the application went on, and wrote over the old values.

Whatever knows better has to live outside the group.

## Options

Only the last was built. The others fell to reasoning.

| Option | Why not |
|---|---|
| A shard with no record of its birth refuses | Finds an empty disk, but a backup has that record. |
| Other shards, or the storage nodes, act as witnesses | The likeliest restore is of the whole store, witnesses included. A store of one shard has none. |
| A group asks the control nodes before it starts | Every engine node needs a new flag, and without it there is no protection. A whole-group restart would depend on etcd. |
| A witness confirms each commit | Exact, but it is a fourth replica in the path of every write. |
| Callers carry the highest index that they saw | A restored log grows again by itself, with elections and the migration's own commands, and soon passes that index. |
| **Callers carry an index and its epoch, and the control nodes save them** | Chosen. |

## The rule

A *mark* is a log index and the epoch of that entry. Each application call carries the latest mark that its gateway knows, and the shard
refuses before it does anything if its log lacks it. The answer has the next mark. That costs two numbers a batch, and no round trip.

Raft's term cannot be the epoch: a group restored in term 5 elects a leader in term 6, just as the original may have. The row store already
had epochs, for its storage nodes. A shard of the document store now has them too: its leader stamps each command with a random name for its run.

Gateways trade marks with the leading control node twice a second, and it saves them in etcd four times a second. While a migration runs it also takes the
live shards' marks itself, every 2 s, before a switch and at `finish`. That guards a shard that nobody calls.

Four details matter:

- **A new gateway serves no built-in engine before its first trade.** After a power loss it is up before the control nodes have a leader. The price is that it now needs them to start.
- **A refusal is sticky.** A gateway that was cut off may take the restored log past the mark, and the higher index would then hide the loss.
- **Accepting a loss starts an era.** Otherwise a gateway would bring the old mark back. An answer to a call from an earlier era is dropped too.
- **A standby gives no marks, and the target's are dropped when it is copied again.** It may lose data with no harm.

The shard keeps no record of the refusal, so no stored format changed. The check runs on the leader before it proposes, not when a command is applied:
replicas upgraded from the first release know their epochs from different points on, and must still apply alike.
A replica that fails the check passes the barrier and looks again, since it may only be a deposed leader.

## What is left

Which store a mark belongs to is [a decision of its own](store-identity.md). The marks in etcd trail by about a second. [The guarantees](../internal/core/witness/doc.go) list what that leaves unseen.

## A test that passed for the wrong reason

The first test that restarted every process demanded that two rounds of reads fail. On the first release they did: the gateway was not up yet.
It now reads until `status` names the loss, and fails there with 32 wrong answers.

## The late Prepare

An `abort` during the start retires both sides. A side with no record of the migration did nothing, so a deposed leader's `Prepare` could land
afterwards, and stay. A new promise in the conformance suite failed on the in-memory side and on the three connectors that it was first run on.

| Side | Fix |
|---|---|
| The built-in engines | `Retire` notes the migration as ended, whether or not it began. |
| PostgreSQL | `Prepare` asks the control plane whether the migration stands, under a lock that `Retire` takes. |
| MongoDB | It has no such lock. `Prepare` makes the control collection, then asks, then stores its state. A `Retire` that finds the collection empty stores a state of its own, and the first of the two wins. |

Having the late caller undo its own work was passed over: it may die first.
