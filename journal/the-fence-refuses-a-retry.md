# The fence refuses the retry of a write that was applied

This bug is open. **Found by** the developers (models), who had put it down to the driver.

**How it shows.** A write's reply is lost, a rollback freezes MongoDB, and the driver sends the write again by itself. The application gets `Unauthorized`, although the write is stored and carried over.

**Cause.** The freeze has taken the right away, and MongoDB checks rights before it looks for a first try.

**Tried,** on 8.3.7: leaving users the right to write, behind the write block alone. The retry then gets its first answer, and a new write is refused.
But a `$set` to the value that the stale copy has is acknowledged, and so is the delete of a row that it lacks. That trades a wrong error for lost writes that leave no record.
Keeping the right only for the pause would help no retry that follows a timeout or an election, since those come later.

**Meanwhile** [the manual](../docs/mongodb.md#errors-to-retry) counts that answer as unknown.

**Test,** expected to fail: `TestPlainDriverIsNotRefusedAWriteThatWasApplied`.
