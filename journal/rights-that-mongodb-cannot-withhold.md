# Three leaks on MongoDB that stay open

**Found by** the tester of access, and a review of the manual (models). Each is forced by a test that is expected to fail.

| Leak | Ways that were weighed | Test |
|---|---|---|
| A user with rights to the whole database reads an aborted copy | Dropping it may erase the last copy of a foreign write, and a loss is worse. Such rights leave out only `system.` names, to which even `root` was refused a rename. Another database needs rights that no running migration has | `TestApplicationCannotReadAnAbortedCopy` |
| Such a user can drop or spoil the fence's record on a live side, which stops the migration | The same, and [spelling out `readWrite`](an-edited-record-gave-any-role.md) | `TestApplicationCannotDropTheFencesRecord` |
| Under `fence: gateway` no user's rights bound the gateway | The manual has such an application hold no right to write on MongoDB, so going by its user there would refuse every write. Its rights on the source [now bound it until `finish`](no-rights-bound-the-gateway-as-fence.md) | `TestGatewayAsFenceKeepsToTheApplicationsRights` |
