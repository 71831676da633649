# A rollback without the target is a halt, and its list lives with the control nodes

**The problem.** With the target or one shard down, `rollback`, `abort` and `recopy` all refused. The source lacked the last acknowledged transfers, and after 3 of 6 kills of a slow shard it held half of one.
The spool gives the source a prefix of whole transactions. This entry is about opening on that prefix, and about the writes after it.

## What state it is in while the target is away

| Option | Outcome |
|---|---|
| An attempt that is decided and not carried out | Not built. The route would say `switching` for days, and the cap on the source's log cannot act during a committed attempt |
| **A halt, with a record of the rescue beside it** | Chosen. Workers stop, the cap still drops the log, and a loss on the source replaces the halt without hiding the stranded writes |

The leader runs the drain itself, with only the source open, since a worker that restarts cannot open a dead MongoDB. The attempt may replace one that the dead target keeps from being carried out. That is the likely case: a plain rollback is tried first.

The attempt tries a freeze for 2 s. At first that was the ordinary one, which reaches MongoDB's write block if every shard still answers its guards. A shard that died just then would leave the block stuck, past an attempt that is given up. So this freeze now leaves the block to the one at the target's return. On a healthy target the freeze and the drain both finish, and nothing is stranded.

## Where the list is kept

| Option | Outcome |
|---|---|
| Append the rest of the log to the spool | Not built. It has no limit of size, but it needs writes to the spool under a live fence, and every listing has to group the streams again |
| Leave the target untouched until `dismiss`, and read its log on demand | Not built. The oplog wraps, and the source keeps its WAL for as long as people take over the payments |
| **Sealed pages in etcd, 256 MiB of changes at a time** | Chosen. Replay starts as soon as the list is stored. A longer list comes in parts, each of which reads the log again, and only the first has key states. Parts are tested as units, and not at that size |

A key's state comes from the source's log up to the making of the list, and from a digest of its row afterwards, since replay then lets the log go. So a key that is changed and changed back shows only before the list.
`--apply` needed a compare-and-set. It is one more kind of op in `Execute`, which the sources take and no gateway does. A try is stored before the source is asked, so one with no answer is never repeated.

A sweep always follows the target's return. That costs hours at the design size, and is the price of not knowing what was done to a database that has been down.

## What failed on the way

- **A refusal took 3 min 15 s.** After a restart of the control node with MongoDB down, a dozen callers each tried for 15 s in turn to open it. Those who wait now share the failure of the try ahead of them.
- **The list vanished** in 5 of 1,500 simulated seeds. Clearing earlier tries' pages used the new list's own name as its bound, and a repeat of that request came late. The bound is now an earlier name, and a missing page is an error.
- **One lost message gave the attempt up,** which then cost 10 s of waiting for the dead target. The drain is repeated.
- A partial change can be laid over a stranded row before that is repaired. The repair mends it, but a table with `every_version` may truly report a wrong version. This stays.
- A suspect that asks for repair cannot be told from a refused row without the target. The rollback then asks for `--accept-loss TABLE`, which errs on the safe side.

## Triggers, families and unique values

`--apply` first left out every table with a trigger or embedded rows, which is most of a ledger.
Writing as a replica would silence the triggers, but the foreign keys too. So a transaction is held back only if one of its own inserts, updates or deletes would fire one.
A family is taken apart before and after the whole transaction, so a child that changes its parent is one update, and no delete cascades from it.
The guess that only a write can find a taken value was wrong: the gateway's read by a rule finds its holder.

## Not built

- A sharded MongoDB that was down for longer than its snapshot history folds a key's earlier updates into its last, if they change a part of a column. The list then says so, and `--apply` refuses, since it could make half a payment.

## Results

The drill's figures are in the testing page. 3,000 simulated seeds with two rescues each pass. Bugs that were planted, in 200 seeds:

| Planted | Seeds that fail |
|---|---|
| The source opens without the drain | 46 |
| The list leaves out what the spool has above the cut | 52, and the drill on MongoDB fails too |
| The list is made without closing the target | 200 |
| The stranded keys are not repaired | 97 |
