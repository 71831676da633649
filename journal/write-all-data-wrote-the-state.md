# A member of `pg_write_all_data` could write Tidemark's state

**Found by** the tester of access (a model), as the rest of [an earlier bug](default-privileges-opened-the-state.md).

**How it showed.** Such a user emptied tables of `_tidemark`. It could as well have entered a grant for a rollback to give it.

**Cause.** That role needs no grant, and no `REVOKE` binds it.

**Fix.** Each table there has a trigger that refuses whoever lacks its owner's role. Row security would have failed other users' dumps.

**What is left.** A sequence takes no trigger, so such a user can move the bookmark, as it can any of the application's sequences. A member of `pg_read_all_data` [reads the state](event-triggers-without-a-superuser.md).

**Cost.** None for replay, whose sessions fire no triggers.

**Test.** `TestMemberOfWriteAllDataChangesNothingInTheState`.
