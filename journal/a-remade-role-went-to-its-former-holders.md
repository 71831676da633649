# A MongoDB role that was made again went to its former holders

**Found by** the tester of access (a model).

**How it showed.** A script dropped a role, made it again with more rights, and granted it to one user. Another, who had held the old one, wrote after the cutover and held the new role after `finish`.

**Cause.** A stand-in knew its role by name, and the drop fell between two of the leader's looks. Roles have no ids.

**Fix.** The role's [witness](an-edited-record-gave-any-role.md) inherits it, and MongoDB undoes that at the drop. A stand-in whose witness inherits nothing is not opened, is owed nothing, and is dropped before any user is swapped.

**Cost.** The roles are listed a second time in a look that finds a change.

**Test.** `TestUsersGetOnlyTheRolesThatTheyWereGiven/*/AndNotOneThatWasMadeAgain`.
