# A user who had lost the right to write committed after a rollback

**Found by** the tester of clients' records (a model).

**How it showed.** A user with an open transaction was made read-only. After a rollback its commit was acknowledged, and never reached PostgreSQL. A user who was new to a closed side could likewise begin a transaction before the fence saw it, and commit 30 s later.

**Cause.** MongoDB does not check a commit, and a freeze ended only the sessions of users who could write at that moment.

**Fix.** A freeze also kills every command that writes to a migrated collection, and waits for every older transaction but Tidemark's own. MongoDB does not list what a transaction has touched. So if one is still open after 100 ms, the freeze takes each collection's lock, which succeeds only once no transaction holds it. After 0.5 s it kills the older transactions of the users with rights to the collections, and the locks then clear all others. Only if they have not after 1 s does it kill those too. The same follows when a new user of a closed side comes under the fence.

**Test.** `TestFreezeEndsWhatFormerWritersBegan`, which also shows that a transaction in another database survives, also beside a reader's that is killed.

**What was rejected.** A record of everyone who has been a writer would miss a user who gains and loses a role between two looks. Waiting alone would let any long transaction in the cluster block a rollback.

**Cost.** Eight listings in a rollback's pause, since one can miss a transaction that is just starting a command. About 0.5 s more if a transaction of an administrator or a reader holds a migrated collection. Transactions in other databases are killed only if the holder has lost all its rights, or the locks take over 1 s.
