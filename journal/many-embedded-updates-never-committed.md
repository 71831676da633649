# Many updates of one parent's rows never committed

**Found by** the tester of the clients (a model).

**How it showed.** 900 updates of one invoice's lines took 0.1 s on PostgreSQL. On MongoDB they got `unavailable` after 6 to 7.5 s, every time. 300 took 1 s.

**Cause.** The source judges checks and unique rules at each write. So that MongoDB would too, the gateway wrote the whole family before each change to a row that was there.

**Fix.** It does so only where the change could hide something: the row gives up a unique value that the transaction has taken since, a check may refuse the row's unsent version, an unsent row is deleted, or a root comes, goes or changes a unique value.
Writing the family only when the same row changes twice was the first idea, and is wrong. One row can take another's value, and the other then give it up.

**Test.** `TestNoCommitHasTheVersionsThatCrashAShard` renumbers 900 lines and deletes 450 beside their parent's total, each in one version. It also has four breaches that a later op would hide.

**Cost.** None measured. A transaction that does need each version is as slow as before.
