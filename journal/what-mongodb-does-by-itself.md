# Two faults that are MongoDB's and its driver's

**Found by** the developers (models), in runs with Tidemark. Both now have a test that runs nothing of Tidemark's, on MongoDB 8.3.7. Each is expected to fail.

**Half a transaction.** A commit across two shards times out after the coordinator has decided. The Go driver's `EndSession` then sends an abort, and the router passes it on. A shard that gets it undoes its part, while the other commits.
`TestPlainDriversCommitThatTimesOutIsNeverHalfUndone` holds the commit and drops one shard's abort with fail points. Tidemark's own transactions never send that abort: `TestCommitThatTimesOutIsNeverHalfUndone`.

**`Unauthorized` for a write that was applied.** The driver sends a write again, the user has lost its role meanwhile, and the server checks rights before it looks for the first try.
`TestPlainDriverIsNotRefusedAWriteThatWasApplied` revokes the role by hand. A switch is one way to lose it.

**No fix can be made here.** Both happen between the application's driver and the server. [The manual](../docs/mongodb.md#errors-to-retry) says how to write so that neither does harm.
