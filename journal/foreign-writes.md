# Foreign writes are recorded from the log, not from the drift

## Problem

After a cutover, a database user with its own grants added 500 to 100 balances on PostgreSQL. The application then wrote those keys on MongoDB, and replay
overwrote the credits. The proof had raised the keys as drift for a moment. Then they were equal, the drift cleared itself, and `verify` and `history`
showed nothing. A ledger had acknowledged 100 credits of which no trace was left. `finish` also went ahead over a row that only PostgreSQL had.

The fence now refuses such a user. It cannot refuse a superuser, so the same story stays possible, and needs a record.

## Options

| Option | Why not |
|---|---|
| Keep drift on record after it has cleared | A write that replay overwrites before the watch compares its key is never drift at all. Drift has no values either |
| Stop replay for a key that has had a foreign write | The standby then falls behind because of a stray statement, and a rollback needs a person first |
| Carry the write to the live side | Two writers of one key have no order. A blind copy would overwrite the application's write |
| A trigger that logs such writes on the database | A superuser's replica role skips it, and MongoDB has none |
| **Record each change in the standby's log that is not Tidemark's** | Chosen |

The record is a wrapper around a log: `Next` returns a batch only once its foreign writes are durable. No checkpoint can pass one that is not on record, so
crashes need no further thought. The price is that a log is read twice after a failure. Each write has an id, a hash of all that it says, and the ids outlive a dismissal.
A high-water mark for each stream would have been smaller. It fails when a shard goes back to an old disk and gives out its positions again, and when several slices read one stream.

## Where a write stops being the application's

A new watch starts before the freeze, because the application's last writes have yet to be read back. So the commit of a switch now stores the freeze's positions, and
only what follows them is foreign. Three more gaps turned up:

| Gap | Found by | Closed by |
|---|---|---|
| A write to the standby after its watch's last checkpoint and before its seal | Reading the switch | The new replay starts at that checkpoint, and records what precedes the seal |
| A write during `pause` or a halt, when `recopy` or `finish` would skip that part of the log | Reading `reset` | The leader reads that part itself first |
| A write between `start` and the first reset | The simulation, 2 of 1,519 seeds | The target's heads are stored as it is prepared |

**The first version accused the application.** For some milliseconds after a commit, the old watch still reads the side that has just opened, and took its first writes
for foreign. The test on real servers passed, since nothing wrote that soon. The simulation failed 6 of 38 seeds once its operator compared the record with what it had
really tampered with. A report now names the epoch that it was read under, and the leader reads the state afresh before it stores one. A side opens only after the commit is
in etcd, so a report with the application's writes always meets the later epoch.

## What `finish` does without the source

We wanted `finish` to refuse when the source's log cannot be read to its end. But ending a migration whose source has died is a documented way on, and a fault test holds it.
So a source that does not answer for 10 s is passed over. Its rows stay where they are, since nothing replays into it afterwards.

## Dismissal

`dismiss` lists first and dismisses second, naming the last page that it printed and a sum over the mismatched keys. So nothing is dismissed unseen, and a count that
happens to be equal does not let other drift through. Foreign writes do not make `verify` exit 1 or block a switch: scripts run `repair` and then expect a clean `verify`,
and a rollback in an emergency must not wait for an audit.

## Tests

`TestForeignWritesOutliveWhatOverwritesThem` runs on PostgreSQL and two shards. In the simulation, every seed ends by comparing the record with the tampering, both ways, and
taking the rule out fails it with `missed foreign write`.
