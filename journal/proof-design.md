# The proof: suspects anywhere, verdicts only in the lane

## Problem

Two reads of a key, one on each side, differ whenever a write is in flight. On a
key written 10,000 times a second they always do. Reading again until they agree
never ends there, and so cannot tell a hot key from a broken one.

## Decision

Sweep, follower and watch only raise suspects. The verdict comes from the key's
lane, because only the lane knows exactly which changes the standby has. It
notes its changes to the key, reads the live side, waits until it has passed
that read's high watermark, lays the notes over the read, and compares between
two batches. An empty batch afterwards proves that no other owner moved the lane.
A repair is that same row written as a batch, so it cannot go backwards.

Other ways, reasoned about and not built:

| Way | Why not |
|---|---|
| Compare at one position on both sides | Needs snapshots at a position. PostgreSQL cannot hold one for long, and coalescing skips positions |
| Recheck until equal | Never ends for a hot key |
| Trust a hash of what was written | Checks the writer against itself |

Suspects and drift are in etcd, and a switch commits only if both are empty, in
the same transaction.

## Read-back is asynchronous

Reading back each batch before the next would halve a lane's rate. So a follower
reads back every 500 ms, beside the lane, from the changes as the log gave them,
which also checks the coalescing. The lane waits only for
[the versions that it is about to replace](every-version-read-back.md). The log is kept from the proven position,
not the cursor, so a crash loses no check.

Following reads nothing from the live side but its log. With 400,000 and with
4,000,000 rows under the same traffic (33,131 and 33,167 changes), it checked
211.8 and 212.1 B a change, and workers received 349.7 and 349.1 B.

## Can the tests fail?

Each of these was taken out in turn. The first run found that no test needed the
watermark, so the repair test now also delays the log.

| Removed | Fails |
|---|---|
| Laying the notes over the read | False reports; a key moves backwards |
| Waiting for the high watermark | The repair test |
| The follower's accusation | Dropped and corrupted changes go unseen |
| The watch's accusation | Foreign writes go unseen |

## A million mismatches

The first run, on a machine shared with other work, recorded about 7,000 a
second, and its repair stopped at an etcd timeout with 848,000 left. Half of the
control node's CPU was etcd walking its index: it visits every key under a
prefix to count them, and also to list just the first page. The leader did both
in every round. Both now get rarer as drift grows, pages are four times as large,
and repair retries a page. The second run, still beside the first, found a
million in 102 s, listed them in 35 s and repaired them in 137 s.

The control node peaked at 1.3 GiB. Batches of verdicts under one key would be
smaller and faster, at the cost of a read before each write. That was not tried.

## A bound on drift

Only etcd's quota bounded that memory, and a full etcd stops every command,
`recopy` included. Dropping mismatches past a limit would leave a proof with
holes. So past `max_mismatches` the migration halts. It is the whole migration,
because only a full `recopy` forgets the recorded keys. The count is made afresh
before a halt, or the figure from before a `recopy` would halt it again.

Suspects need backpressure too, since a sweep raises them far faster than lanes
judge them. Making every accuser wait would deadlock in two ways, both found by
reasoning. A lane accuses the rows that it cannot write, and also gives the
verdicts. A copy accuses too, and its table's suspects get no verdict until it
ends. So only sweeps and `repair` wait, and not during a copy, which may need
their slots. The rest run into a second halt.

On a shared machine, with 2,000,000 keys lost, the halt came at 1,500,554 and
1,209 MiB. The `recopy` worked, but deleting the keys in one transaction cost the
control node its lead, so the command failed after 8 s, and memory rose to
2,008 MiB. The keys now go 16,384 at a time, as the first step of the reset that a
`recopy` queues, so a new leader carries on. The court is adjourned meanwhile, or
it would halt again on keys that are about to go. In the same test, on a busier
machine, `recopy` returned in 0.08 s and memory went from 1,495 to 1,602 MiB.

## A million mismatches on real databases

Two bugs showed only here, on a machine with a load average over 100.

**`verify` did not return.** It had waited over 6 minutes when we looked. The court
went through the batches of suspects in order, and came back to the first only on
reaching the last. The repeated sweep accused the same million keys again, so there
was no last, and one batch that had timed out was never heard again. The built-in
engines have no such sweep. A lap now ends with the batches that existed at its
start, and `repair` rests that sweep.

**`repair` stood still.** It mended 6,236 keys in two minutes while replay lagged by
2 to 7 s. A lane answers only once it has passed its read's watermark, a round waited
3 s, and a later answer is dropped. Taking late answers would be wrong: they could strike
off an accusation made after them. Waiting longer in every round would let one stalled
lane delay every report. So a round now waits 1.5 ms more for each key, 17 s at most.
Each fix has a test that fails without it.

## A very hot key on real processes

A replica trigger makes PostgreSQL spoil replay's writes to a key that takes 9,988
writes a second. A corrupted write was reported after 0.49 s, and a dropped one
after 0.53 s. The first try reported nothing for a minute: its trigger was on
`UPDATE`, and replay only deletes and inserts.

That covered one direction of one pair. The test now runs a worker with the bug
planted between its lanes and the standby, which covers all four.
The figures are in [the docs](figures-of-the-proof.md).
