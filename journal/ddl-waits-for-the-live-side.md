# DDL waits until the live side keeps its checks

**The problem.** While MongoDB was live, PostgreSQL committed a new check seconds before the validator had it, and [a driver's rows got past](a-change-reaches-a-driver-late.md). A unique index held only once it was built.

**The design.** An event trigger notes a table's rules before a transaction first alters it, and compares after each statement. A new check or `NOT NULL` queues a deferred trigger, which asks the leader at the commit and waits.
The leader stores the request in PostgreSQL, and the table is described with those checks for as long as that transaction is open. So following them, taking them back after a failure and surviving a new leader are all the code that follows any check.

| Question | Options | Choice |
|---|---|---|
| When to wait | At each statement, as first proposed, or at the commit | At the commit. A deploy of many statements waits once, and one that fails half way has changed nothing on MongoDB |
| How an open transaction reaches the leader | A message in the log, a sequence, or advisory locks | Locks, with four bytes in each. The log is read by a worker, which may be paused, lag or decode on a standby, and anyone can write a message there. A sequence needs a round trip for every eight bytes. Locks go when the wait ends, and show whether the same session has locked the table |
| Where the leader keeps the request | In its memory, in the plan, or in PostgreSQL | In PostgreSQL. One snapshot then shows a check either as proposed or as committed, with no gap between |
| A `NOT NULL` | As the column's own, or as a check | As a check. Under `omit_nulls`, a column that takes null again would halt its table when the transaction failed |
| Documents from before the validator | Trust PostgreSQL's own scan, read the backlog, or search the collection | Search. The DDL's lock keeps the way back from bringing those rows, so PostgreSQL's scan misses them. The test writes such a document between the `ALTER` and its commit, which then fails. Reading only the backlog would cost less on a large collection, and was not built |
| A unique index | Wait for its build, or refuse | Refuse. A build can take hours, and the lock would keep the way back out all that time |
| A default or a scale | | Refuse, since [a document does not show its age](a-change-reaches-a-driver-late.md) |

`CREATE UNIQUE INDEX CONCURRENTLY` commits on the way, and a failure at its end would leave an invalid index that PostgreSQL enforces. It is refused beforehand, by its text.
A restore adds each constraint in a statement of its own, and goes on after an error, so a refusal would have cost it the constraint. It is known by the two settings that `pg_dump` turns off.

**What had to change beside it.** Printing a partial index's condition locked its table, so the leader could not have described a table whose DDL was waiting for it. That now uses a view's names, as printing a check did already.
The first version also answered from the remembered description, since no catalog changes when a request is stored. The catalog's version now counts the open requests.

**Cost.** Five such commits in a row took 0.9 to 1.6 s each on a table of 1,000 rows, and one on two shards 1.3 s. A rollback beside an open one was given up after 3 s, and the transaction was ended. While the target is live, the leader tries one advisory lock a second.

**What is left.** `tidemark.late_rules` gives the old behaviour to a session that asks for it, because a firm that cannot roll back must still be able to add an index.
The tests' own sessions have it on, so that those of following a late rule still reach their triggers. `held_rules_test.go`, in the connector and in `test/realdb`, turns it off.

**A tester (a model)** sent savepoints, immediate constraints, a prepared transaction, cancels, three deploys at once and a dead leader, beside payments. No payment waited over 0.1 s, and each check that failed left MongoDB within 1.3 s.

- The rollback beside an open `ALTER` paused payments for 2.5 s for nothing, because the seal that ends such a transaction comes after the drain that it holds up. A rollback now ends those from its start to its end, since a deploy may try again at once. Beside one that retried five times it paused for 0.9 s. One that may not be ended refuses the rollback before its pause.
- The mixed run was tried with a user's settings and a check in each `ADD COLUMN`. It failed in one of six runs: a partition had just been attached, the leader's `enlist` waited for the DDL's lock, and the DDL waited for the leader until its timeout. **That is open**, so the run is as it was. Failing such a commit at once, or hearing it before the enlisting, has not been tried.
