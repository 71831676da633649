# A row that was destroyed under the audit halted a sound table

**Found by** CI, in `TestShortRunOnPostgresAndShardedMongoDB`. `repair` was refused with "the index of its key is damaged".

**Cause.** The audit reads a page's rows and looks each up in the index, in one statement. The drill removes rows with `heap_force_kill`, which no snapshot hides. A standby replays the new page under a scan that has already listed its rows. The audit then misses them in a sound index.

**Wrong guesses.** A standby's snapshot that sees two versions of a hot row, and real damage from the standby's crash.

**Fix.** The index is blamed only if a second statement finds the same key wrong. Keys are compared, and not places, since a busy row moves. The drill is unchanged.

**Test.** `TestRowsThatAreDestroyedUnderTheAuditAreNoDamagedIndex` holds the audit in its first comparison on a standby while two rows are destroyed. Without the fix it gives CI's message.

**Cost.** One more statement for a run of pages that looks wrong. It was not timed.
