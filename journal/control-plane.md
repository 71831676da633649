# The control plane: one leader hands out work, and etcd keeps the record

## Problem

Hundreds of workers have to share out ranges and log readers, report progress, and hear of switches. Flink CDC has
run its coordinator out of memory with chunk lists, and the obvious use of etcd (a key and a lease for each claim,
and every worker watching) makes traffic that grows with the square of the cluster.

## Options

| Option | etcd writes a second at 500 workers, 4 ranges each, progress twice a second | Other cost |
|---|---|---|
| Workers claim and report in etcd | 4,000, and each claim wakes 500 watchers | Every worker needs etcd's credentials, which can decide a switch. A lease lasts at least 1.5 election timeouts, so a dead worker is noticed late |
| The leader writes orders to etcd, and workers write reports | about 1,000 | Two trips through etcd for each small table |
| **Workers report to the leader over HTTP; the leader saves one record** | **2, and 7 for its pulse** | Up to half a second of progress is done again when the leader dies |

These are counts, not measurements: only the third was built. The first two lose on arithmetic, and on who holds
etcd's credentials.

## Decision

Only control nodes talk to etcd. A worker sends its whole state and gets its whole orders, so a lost or repeated
message needs no special case. Claims and checkpoints go to etcd as one compressed record, whose size follows the
number of tables and worker slots, not the number of chunks.

The leader is chosen without leases. It writes a pulse, and another node takes over by compare-and-set once the pulse
has stood still for 1.2 s on its own clock. That needs four calls of the store (get, list, count, conditional
write), so the simulation runs the real election on a map.

A job's steps (wait for the lanes, wipe, open, settle, plan, close, clean) are not recorded at all. Each is safe to
repeat, because gates only move forward, so a new leader runs the job's function from the top.

## Generations do the coordinating

Many changes need "no lane still acts on the old orders": a wipe, a new column, a sweep that relies on read-back, a
halt. An acknowledgement from every worker would not do, since a paused worker gives none. The state has one
counter. A lane stamps it on its cursor, the store refuses any batch from an older cursor, and a job waits until it
reads the new generation in every stored cursor. The price is that every reader restarts when the counter moves.

## A wrong first guess: taking a lane from a live owner

A lane first adopted whatever cursor it found after losing a compare-and-set, and went on. On paper that starves a
new owner: a worker that is cut off from the leader, but not from the stores, always has a batch in flight, so
the newcomer's write always starts from a stale cursor. The data stays right, and the proof stops. Now the loser of a race stops and
waits for fresh orders, and a worker with no orders for 4 s stops by itself. The timeout decides only who tries.
