# Three leaks on MongoDB that stay open

**Found by** the tester of access, and a review of the manual (models). [Gated roles](a-gate-inside-the-users-own-role.md) later ended the first two for their holders.

| Leak | Ways that were weighed | Test |
|---|---|---|
| A user with rights to the whole database reads an aborted copy | Dropping it may erase the last copy of a foreign write, and a loss is worse. Such rights leave out only `system.` names, to which even `root` was refused a rename. Another database needs rights that no running migration has | `TestApplicationCannotReadAnAbortedCopy` |
| Such a user can drop or spoil the fence's record on a live side, which stops the migration | The same, and [spelling out `readWrite`](an-edited-record-gave-any-role.md) | `TestApplicationCannotDropTheFencesRecord` |
| Under `fence: gateway` no user's rights bound the gateway | The manual has such an application hold no right to write on MongoDB, so going by its user there would refuse every write. Its rights on the source [now bound it until `finish`](no-rights-bound-the-gateway-as-fence.md) | `TestGatewayAsFenceKeepsToTheApplicationsRights` |

## A second attempt, with a role for `system.` names

Tidemark's user can make roles, so it could give itself what `root` lacks. On a replica set of 8.3, with such a role:

| Name | Rename a copy to it | Write it in a transaction, as the record needs |
|---|---|---|
| `system.tidemark`, `system.js`, `system.buckets.X` | Refused | Refused |
| `system.resharding.X` | Works, and `readWrite` cannot read it | Refused |
| A name in another database | Refused | Not run |

So the record has no such place. The copy has one, but it was not used: the name is reserved for the server's own temporary collections, and the copy may hold the last of a row.
`setQuerySettings` with `reject` stopped one shape of query on the copy, and another read it.
