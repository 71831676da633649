# Failover in about a second, and no election for a slow disk

## Problem

A switch may hold writes for 5 s through the loss of any node, so a new leader must serve in about a second. Yet the copy saturates disks and links, and an election then is a pause for nothing.

## Decisions

Heartbeats go every 50 ms, and a follower stands after 500 to 1,000 ms, with PreVote and CheckQuorum.
Syncing, applying and trimming each have their own goroutine, and heartbeats have their own stream. A test stops all three disks for 2 s: the leader stays, and barriers pass.

Raft alone leaves three cases slow or stuck.

| Case | Raft alone | Added |
|---|---|---|
| The leader sends but cannot hear | It steps down after up to two timeouts, and only then do the followers start to wait | It stops its heartbeats after one |
| Only the leader's disk is stuck | It leads for ever, and applies nothing | It falls silent after 2 s with both followers ahead |
| A follower hears but is not heard | Its barriers wait for ever | They fail after 1.5 s, so the caller moves on |

The last was a bug here. `TestCutOffLeader/cannot_send` passed once, slowly, and then hung in six runs of six.

A caller cannot use a timeout to find a paused leader: a call may be slow for good reasons, and abandoning it makes its outcome unknown.
So while a call is slow, the client probes the replica. It abandons the call after 300 ms of silence if another replica leads, 1 s if another answers, and 5 s in any case.

## Numbers

Time from the fault to a caller's next commit: `go test -bench Failover -benchtime 15x`, in one process, on a shared machine with a load of about 15.

| Leader | Median | Longest of 15 |
|---|---|---|
| Stopped | 0.69 s | 0.89 s |
| Connections frozen, as by SIGSTOP | 0.81 s | 1.13 s |
| Cannot hear its followers | 1.17 s | 1.31 s |

Shorter timeouts were not tried. A leader's process that stalls for more than 500 ms can lose its place.
