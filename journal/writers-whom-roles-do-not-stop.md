# Writers whom MongoDB's roles do not stop

These bugs are open. **Found by** the tester of clients' records and the developers (models).

| Trigger | Outcome | Test, expected to fail |
|---|---|---|
| A user is made, or granted a role, while MongoDB is closed or closing | Its writes are acknowledged until the fence sees it, and never reach PostgreSQL | `TestWritersWhomRolesDoNotStop`, `TestNoWriteOfAUserMadeDuringASwitchGoesUnnoticed` |
| A plain driver writes under `fence: gateway` | The same, without end | `TestWritersWhomRolesDoNotStop` |
| A router cannot read fresh rights | It lets a connection go on with its old ones | `TestRouterThatCannotReadRightsKeepsAClosedSideClosed` |
| A secondary is behind at a rollback | It serves reads of the closed side until it has caught up. Waiting for it would refuse the rollback of applications that never read there | `TestSecondaryThatIsBehindRefusesReadsOfAClosedSide` |
| A user's own role is revoked | Nothing happens, since the user holds a stand-in | `TestWritersWhomRolesDoNotStop` |

**Cause.** MongoDB can grant a right but cannot deny one, so the fence must find each user, and each router must hear of it.

**Tried** again, as in [the stand-in roles](mongodb-stand-in-roles.md). A lasting validator that admits only writers who hold one of the fence's roles would need no change at a switch. MongoDB 8.3 takes such a validator, and then fails every write with "Builtin variable '$$USER_ROLES' is not available".

**Not built: a validator that refuses everything, which Tidemark bypasses.** It would stop inserts and updates, but no delete. It needs all of these:

- Tidemark's user needs `bypassDocumentValidation`, which the manual's setup does not give.
- A bypass covers a whole `bulkWrite`, and so also turns off the validators that keep replay from storing what a unique index would misjudge.
- A worker of the last release sends no bypass, and would have its rows refused.
- `collMod` cannot be made to depend on the fence, so a deposed leader's could close a live collection.
- To stop a user who is made during a rollback, it must be set within the pause. On a sharded cluster that needs the config servers once for each collection.

**Not built: letting users of a live side hold their own roles,** so that a revoke shows. A deposed leader's grant could then open a closed side, and nothing could refuse it.
