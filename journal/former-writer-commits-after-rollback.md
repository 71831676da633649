# A user who had lost the right to write committed after a rollback

**Found by** the tester of clients' records (a model).

**How it showed.** A user with an open transaction was made read-only. After a rollback its commit was acknowledged, and never reached PostgreSQL. A user who was new to a closed side could likewise begin a transaction before the fence saw it, and commit 30 s later.

**Cause.** MongoDB does not check a commit, and a freeze ended only the sessions of users who could write at that moment.

**Fix.** A freeze also kills every command that writes to a migrated collection, and waits for every older transaction but Tidemark's own. MongoDB does not list what a transaction has touched. So if one is still open after 100 ms, the freeze runs an empty `collMod` on each collection, which succeeds only once no transaction holds it. If that has not succeeded after 750 ms, it kills the older transactions. The same follows when a new user of a closed side comes under the fence.

**Test.** `TestFreezeEndsWhatFormerWritersBegan`, which also shows that a transaction in another database survives.

**What was rejected.** A record of everyone who has been a writer would miss a user who gains and loses a role between two looks. Waiting alone would let any long transaction in the cluster block a rollback.

**Cost.** Eight listings in a rollback's pause, since one can miss a transaction that is just starting a command. Up to 750 ms more if a transaction of an administrator or a reader holds a migrated collection. That one is killed, and with it any other that is as old, in whatever database.
