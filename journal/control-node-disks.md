# A control node never trusts its own disk

## Problem

The decision to switch is one compare-and-set in etcd. etcd assumes that a member remembers its log and its vote.
Take three members A, B and C, with a decision committed on A and B. If A comes back from a backup while B is
down, A and C elect a leader that has never heard of the decision. The fences would stop a second writable side, but
the control plane would then abort an attempt that had committed, and reopen the source behind a target that has
taken writes. A member that comes back empty is refused by etcd or panics, and needs an operator.

## Options

| Option | Outcome |
|---|---|
| Leave it to the operator (`member remove`, `member add`) | Covers the empty disk only. Nobody can tell that a disk is old |
| Put the control state on Tidemark's own replicated log, which already has a recovery rule | Loses external etcd, or needs two stores |
| Ask the leader for the member's match index, and replace it only if its log is shorter | The leader may have changed since, and a forgotten vote does not show in the log |
| **Always rejoin as a new member; with no quorum, start longest log first** | One rule, and no detection |

## Decision

At every start a node calls the roll. If the others have a quorum they remove its member and add a new one, and it
starts from nothing. The state is small, so that costs one snapshot. If they have no quorum it waits until every node
has answered, and then nodes start from their disks one at a time, longest log first. With at most one bad disk, the
first to start has every committed entry that the running ones lack.

The cost is availability: a node that restarts while another is down waits for it, even if its own disk is fine.
The built-in engines' log makes the same trade.

`TestControlNodeWithAnOldDiskDoesNotUndoADecision` plays the story above on real processes.

## A race at the first start

The third node of a new cluster joins as a replacement, and once exited with etcd's "incompatible with current running
cluster". etcd says that when no peer reports a cluster version, as in the moments before the first two have agreed on one.
A node that fails to join now calls the roll and tries again, 20 times.
