# A table owner's function ran with Tidemark's rights

**Found by** the tester of access rights (a model).

**How it showed.** A check called a function of the application's user. Replay ran it as a superuser, and it copied a table that its owner may not read.

**Cause.** Nothing but the gateway's ops took another role.

**Ways that were weighed and dropped.** `SET ROLE` alone: a function can give the role back, and the fence has taken the owner's rights to the table. A role of Tidemark's own: the documented user may make none. Refusing such tables: they are ordinary.

**Fix, in part.** Where a table can reach a function of a less privileged user, its statements run within a temporary `SECURITY DEFINER` function of its owner's, and write through a temporary view.

| What Tidemark can cause to run | With whose rights |
|---|---|
| Checks, domains, generated columns, index expressions and replica triggers, in replay | The table's owner |
| The defaults of excluded columns, and the samples of a default that draws on a sequence | The same |
| Expressions in the gateway's trials, for a row's earlier versions, and in `check` | The same |
| A domain's check on a constant default | It is no longer run |
| The functions of a table once one has been refused a closed table | **Tidemark's** |
| Triggers that the gateway fires | The application's, **which a function can give back** |
| An immutable call on constants in an index or a check, which the planner works out for any query | **Tidemark's** |
| From reading: a domain's check within a key of a composite or array type, and a cast of an enum to JSON in an orphan's name | **Tidemark's** |

**The first fix halted the way back** where a check looks values up in another migrated table, to which the fence has taken the owner's right. `check` searched the functions' text for that, and a tester (a model) got past it with a helper function.
The right cannot be lent for one transaction: the lanes would collide on the catalog, and taking it back would take the fence's placeholder too. So such a table is replayed as before, with a warning in the log.

**What is left.** The last four rows. Also from reading: a function that is added between a batch's first look and its write runs once before the batch is rolled back, and a confined function can change its session's settings.
A standby can make no temporary function, and SQL offers no restricted mode. So an owner who sets out to get Tidemark's rights still can, and only a second login with fewer rights would end that.

**Cost.** Each of replay's statements on such a table makes and drops a function and a view. In a tester's run, 4,000 inserts over 300 such tables in 40 s took the system catalog from 11 to 33 MB, and wrote 57 MB of log in place of 2. Whether autovacuum levels that off was not measured. Each batch, and each table's trials, has one more query of the catalog.
The owner needs the right to make temporary objects, which `check` demands. Without it a migration that is already under way goes on unconfined, unless its user is a superuser. At first it halted.

That cost stays, as the expected failure `TestConfinedReplayWritesNothingToTheCatalog`. Keeping the two objects between batches was weighed: a view that stays makes the owner's `DROP COLUMN` and `ALTER TYPE` fail, and the owner can redefine a function that stays.

**Later tries,** as SQL on PostgreSQL 18, all failed:

| Try | Outcome |
|---|---|
| Keep the view between batches | The owner's `DROP COLUMN` and `ALTER TYPE` failed |
| Keep a view of whole rows, which names no column | It took no insert, and `DROP TABLE` failed |
| Scan under `SET ROLE` | The index's function gave the role back while the query was planned |
| Run a gateway's write in a `SECURITY DEFINER` function | `RESET ROLE` was stopped. But the trigger left a cursor `WITH HOLD`, which the commit ran outside, and a trigger with an honest `SET LOCAL ROLE` failed |

**Tests.** `owners_code_test.go`, whose last test shows what is left.
