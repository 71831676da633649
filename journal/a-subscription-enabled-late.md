# A subscription wrote to a frozen or closed PostgreSQL

**Found by** a reading of the docs' caveats (by a model), and then shown with a real publisher.

**How it showed.** A cutover refuses a subscription that is enabled. One that was enabled after that check inserted, updated, deleted and truncated on a side that was frozen or closed. The publisher took those changes as delivered.

**Cause.** Its worker plans no query and, but for `TRUNCATE`, fires no statement trigger. It usually belongs to a superuser, whom the guard lets by.

**Fix.** Each table has a row trigger that is enabled for replicas alone, and fires only where no client has sent a query. The guard exempts no such process. The worker fails, keeps its place, and goes on after a rollback.

**Test.** `TestSubscriptionThatIsEnabledLateWaitsForARollback`.

**Cost.** The application never fires the trigger, but the server fetches the old row once more for each update and delete. Replay tests the trigger's condition for each row.
