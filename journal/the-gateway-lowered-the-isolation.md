# The gateway ran a serializable database's triggers at READ COMMITTED

**Found by** the tester who checked clients' records (a model).

**How it showed.** A trigger kept a limit of 100 over several rows, in a database whose default is `serializable`. Two inserts of 80 through the gateway both passed.

**Cause.** The gateway pinned READ COMMITTED, and locks only the keys that its ops name.

**Fix.** If any of `app_users` starts above READ COMMITTED, the gateway's writes are SERIALIZABLE, and it tries again after a serialization failure.
That alone would have weakened its own promise, since the snapshot would be older than the wait for the keys' locks. So the session takes those before the transaction begins, and the last look at keys that had no row goes through another connection.

**Cost.** Five more statements in the same round trip, in such databases only. A change of the setting reaches a connection only when it is made.

**Test.** `TestGatewayRunsTriggersAsIsolatedAsTheApplicationDoes`.
