# A restored live MongoDB never got its indexes back

**Found by** the tester of the operator's tools (a model).

**How it showed.** The backup was from before a unique index that had been followed. After `recopy --accept-loss target` the migration was ready, and MongoDB took a duplicate payment.

**Cause.** A copy builds indexes, but a live target is not copied. Only a `recopy` of named tables queued their builds.

**Fix.** A `recopy` that accepts a live target's loss takes in the collections that the backup lacks, and queues every table's indexes.

**Test.** `TestLiveTargetThatIsRestoredToBeforeAUniqueIndexGetsItAgain`, which also has a table that joined after the backup.

**Cost.** `finish` waits for those builds.

**What is left.** MongoDB serves without the rule from its restore until the build ends. A backup from before a rename has [an entry of its own](a-live-target-from-before-a-rename.md).
