# A late `abort` took the validator from the next migration's live collection

**Found by** the tester of the operator's tools (a model).

**How it showed.** The leader was paused as it tidied up after an `abort`. The next migration was started and cut over. The old leader woke, turned the post-images off, and removed the validator.

**Cause.** Before each `collMod` it confirmed that the state was as it had last read it, and it had last read the next migration's. The post-images had no such check, and nothing turned them on again.

**Fix.** Both now confirm that the state is of their own migration. MongoDB puts no condition on a `collMod`, so one that is already on its way still arrives. The leader's round that puts a validator back now does so for the post-images too.

**Test.** `TestLateTidyingLeavesTheNextMigrationAlone`.

**Cost.** One more read for each collection whose post-images change.
