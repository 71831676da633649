# Stalls are found by lack of progress, not by errors

## The problem

`status` showed each error for five seconds. So a call that hung showed nothing, and one that failed every 30 s showed in one `status` of six.
An error that could never pass was retried like a dropped connection, and named no table. With every row copied and an index build stuck,
`status` said "Copy 100%" and "the copy is not finished", and no more.

## Watching progress

Each report of a feed or a task says whether it has moved, and gives its latest error. A job counts only a step that no try has reached before.
The leader names whatever has not moved for 30 s, with the last error, or else with what the step waits for. The clock is on the leader because a
feed that fails is often handed to another worker, where a clock would start again.

Six stalls were later made on a running cluster, and its `status` read for 80 s: a frozen MongoDB, `fsyncLock`, frozen workers, and an administrator's lock on a document, a row and a table of the standby.
All were named, but the three locks showed only as a timeout or a write conflict, with no table and the advice to check the network. A batch that fails now names its tables, and the advice names locks.

## Deadlines

| Option | Verdict |
|---|---|
| A fixed timeout on each call | No figure suits both a lookup and a wait for a long transaction, and each new call needs its own |
| **Cut off a try that shows no progress for a minute, and double the time** | Chosen. One loop covers every call of a feed, task or job. Work that is only slow still ends, in under three times its own length |

An index build shows no progress, and one that is cut off may start over. It gets 10 minutes and a second for each MiB. This is a backstop: the connectors
notice a silent connection within seconds. The test leaves one call of each of nine kinds unanswered, and demands that the migration gets ready.

## A halt that stops only its own work

| Option | Verdict |
|---|---|
| Halt the whole migration in the state | A privilege revoked on one table stops replay for all. The source's log grows to its cap overnight, and everything is copied again |
| Halt the table in the state | Its changes are then skipped, so the way on is to copy it again, for the sake of a `GRANT` |
| **Show the work as halted, keep its position, and go on probing** | Chosen. Nothing is lost, and other work goes on |

The last has a second merit. Connectors call every error that they do not know to be momentary lasting. One that they misjudge in a failover would, as a
stored halt, have needed an operator. Here it must come three times over 2 s to show at all, and clears itself. `resume` clears it at once, so that `wait` does not
fail on a halt whose cause has just been removed. The price is that a new leader takes a few seconds to find the halt again, and that the call is still made about once a second.
A log that can never be read is different, since each try may decode a gigabyte. It is a stored halt, and only `recopy` ends it.

## An etcd member that hangs

etcd's client sends calls to its endpoints in turn, and a frozen member's connection looks healthy. One call in three then timed out. A `status` makes several,
so nearly every command failed. A control node now has one client for each member, stays with one, and moves on when it fails. A read is tried on the next at once.
A write is not, since it may have landed; the code above already reads back to find out. Keepalives would also drop the member, but gRPC sends them at most every 10 s.

## What the simulation found once tables changed

Seeds now make, drop, replace, rewrite and alter tables in mid-run. Two of the first 300 failed in the same way: `verify` gave a clean proof for up to 3 s after a table was
made or rewritten, since no log shows that and the catalog is polled. `verify` now reads the catalog first. My first version let it go on if a blocker already named the table.
One seed in 3,000 then failed, where a lost message had left such a blocker behind, so it now fails instead.

After about 7,000 seeds a control node crashed. An `abort` had landed between finding a new table and taking it in, and the sides were no longer open.
That window was in the previous release too.

Another seed stood still for exactly the minute after which a try is cut off, which showed that the backstop was hiding a bug. A scan is charged to the throttle's budget
before it runs, and one that failed was never refunded. Under a small cap every later scan of that worker waited for bytes that nobody had read.
