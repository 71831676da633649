# Many versions of one document crashed a shard

**Found by** the tester of the clients (a model). [The benchmark had met it first](the-peak-on-separate-machines.md#mongodb-crashed-under-the-benchmarks-load), and only its load was changed.

**How it showed.** One request with 999 `add`s to one key, and one write on another shard, ended that key's `mongod` with a segmentation fault. So did 40 clients with 100 each, after the gateway had stalled for 0.3 s. 700 versions passed.

**Cause.** WiredTiger resolves a prepared transaction's updates of one key by recursion. The gateway sent each op as a write, and put up to 1,000 ops of all callers in one transaction.
Replay had the same mistake for tables with `every_version`: one batch had 354 versions in the test, and nothing bounded it. Its batches span shards when the shard key is outside `_id`, when a chunk has moved, and with a delete during the copy.
By reading, an entry of a unique index has such a chain too, when rows take one value and give it up in turn. Claims do not: the gateway and replay each write a claim once in a transaction.

**Fix.** `side.Versions` counts the writes of each key and each unique value, and a sharded cluster's layout allows 200 in a commit. Nothing can tell beforehand whether a transaction will be prepared, so that holds for all.

- Within a transaction the gateway replaces a version by the next, unless the table keeps every version, a unique value changes, or a check may refuse it.
- A group ends before the transaction that would pass the limit. One that passes it alone gets `too_large`, with nothing written.
- A lane cuts its batch there. In a meeting it first commits alone what does not fit. A row that collides in that stretch is put on record and repaired, since the other lanes cannot join it short of the goal. [That gave false drift](a-lane-could-not-reach-its-meeting.md), and the lanes now stay closer.
- The benchmark's peak again has hundreds of updates of a hot key in a transaction across shards, now through the gateway. Each takes 20 other keys along. The rest stay with the plain driver, whose rate the peak is there to measure.

**Options that were dropped.**

- *Only a group's last version.* It is the cheapest. But after `finish` a collection may have a validator that the gateway does not know, and one payment's overdraft would then hide behind another's deposit. So MongoDB judges what each transaction leaves.
- *Every version of a table with a check.* A payroll of 300 debits under `CHECK (balance >= 0)` worked before, and would have been refused. So the gateway evaluates comparisons of exact numbers itself. It only ever concludes that a check holds, and leaves each refusal to MongoDB.
- *`ErrTooLarge` from `Apply`,* on which a lane halves its batch. A meeting cannot do that.

**Tests.** `TestNoCommitHasTheVersionsThatCrashAShard` counts the versions in the shards' oplogs. `TestNoBatchHasMoreVersionsThanTheStandbyTakes` has the meeting, and `TestOnlyARowThatIsKnownToKeepItsChecksHidesNoBreach` the checks.

**Cost.** On a sharded cluster, a transaction that needs from 201 to about 700 versions used to commit and is now refused. A hot key takes a commit for each 200 transactions of the gateway's, or for each 200 versions under `every_version`. The peak's way back carries fewer versions than in the published runs.
