# An edited record gave a MongoDB user any role

**Found by** the tester of access (a model).

**How it showed.** On a live side `readWrite` also covers `_tidemark`. The application's user added `dbOwner` to its entry in the fence's record, and the leader granted it, for good.

**Cause.** [A dropped stand-in is granted again](a-late-finish-dropped-a-stand-in.md) to whomever the record names. A role that never had a stand-in looked the same.

**Fix.** The record counts for a role only if that has a witness: a role that nobody holds, whose name has a digest of the users who are owed. Only one who manages roles can make it.

The record was trusted in three more places, which the test also showed:

| Field | What an edit did | Now |
|---|---|---|
| `users`, for one whom v0.2.0 fenced | Gave any role | On a live side its roles are read from its opening |
| `access` | A freeze took the roles for closed already | A side that was live is always closed |
| `left`, `departed` | Tidemark renamed an earlier wave's collection, or took its validator | Such names are ignored |

**Not built.** Taking `_tidemark` from the application would mean spelling out `readWrite` by collection. A new collection would then refuse its first writes, and no role could be lent, so [a revoke](a-revoked-role-stayed.md) would do nothing again.
Another database would need a right that no running migration has. So a user who may drop every collection can still drop or spoil the record, which stops the migration and gives it nothing.

**Cost.** One more role for each fenced role, and two commands when its holders change.

**Test.** `TestUsersGetOnlyTheRolesThatTheyWereGiven`.
