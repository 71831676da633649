# A read spanned a rollback

**Found by** the tester of the core (a model).

**How it showed.** On the built-in store, a gateway was paused between the two rounds of a read of two waves' tables. After a rollback it saw a later write and missed an earlier one.

**Cause.** Closing a shard left its read locks, which hold nothing back on the other side. The second round met no fence, since an earlier wave's table has none.

**Fix.** Closing settles the reads under way, as a seal does.

**Cost.** Where a read is under way, the closing takes a call to the shard that decides it, and two more entries in the log.

**Test.** `TestReadDoesNotOutlastTheClosingOfItsFirstShard`.
