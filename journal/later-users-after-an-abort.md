# After `abort`, the copy was open to MongoDB's later users

**Found by** the tester of the operator's tools (a model).

**How it showed.** A user who was made after an `abort` read stale rows, and its writes were acknowledged. The next `start` erased them.

**Cause.** Once a migration had ended, the control nodes changed no user, so that the fence could be lifted by hand.

**Fix.** While the aborted copy exists they swap a role for its stand-in, unless a lifting may have granted it: when the user also holds the stand-in, or when that is gone and the record owes the user the role.

**Still open.** A role that is granted again beside its stand-in looks like the first step of a lifting. Taking it away would leave the user with nothing once the script drops the stand-in,
and the script of v0.3.0 gives no other sign that it is running.

**Test.** `TestAbortedCopyIsClosedToUsersWhoComeLater`, whose last check is expected to fail.

**Cost.** Until the copy is dropped or the fence lifted, a later user has a stand-in's limits too.

## What that fix broke

**Found by** a tester of the fixes (a model).

| How it showed | Cause | Fix |
|---|---|---|
| The manual's script ended with no error, and the application held only a stand-in again | One user was in no record, since it had been given a stand-in directly. Its role looked new, so the dropped stand-in was made again, and then nobody's role looked lifted | The record follows the users. One user who has a recorded role whose stand-in is gone stops every swap. The script now also begins by making the role `tidemark_fence.lifting`, which does the same |
| The user that the manual makes for Tidemark lost its roles, and `start` was refused | Only the last migration's login was spared | A later user who can grant roles in the database and has `appendOplogNote` is spared until the next `start` |
| Once a spared user lost a right, nobody was fenced any more | The record had the spared user's roles, which had no stand-ins, so they then looked lifted | The record leaves out the roles that a spared user keeps |

**Test.** `TestFenceThatOutlastsAnAbort`.

**Cost.** Such a user can use the aborted copy, as an administrator can.

**What is left.** A swap that is under way as the script begins is not stopped. Nor, under the script of v0.3.0, is one before the first stand-in is dropped. A user who was made just then must be granted its role again.
A later tester (a model) dropped the only role on record and made it again. Its user then holds a recorded role with no stand-in, which is also how v0.3.0's script looks half-way, so nobody is fenced from then on.
`TestAbortedCopyStaysClosedOnceTheApplicationsRoleIsMadeAgain` is expected to fail. I tried no fix. The rule that causes it stays, since without it the leader took the application's roles during a lifting.
