# A delete that did nothing was acknowledged

**Found by** the tester of the core and the gateway (a model). The other two cases were leads from testers.

**How it showed**, on PostgreSQL through the gateway:

- A trigger or a row-security policy skipped a `delete`. The transaction's other writes committed, and the row stayed.
- A `delete` found no row, a rival inserted one, and that row came back as the delete's result.
- An `update` of a row that a policy lets the user read and not update gave `not_found`, while a `get` gave the row.

**Cause.** Any row that was there after a delete was taken for a soft delete. And the read that tells why an update wrote nothing takes a lock, to which the `UPDATE` policy applies.

**Fix.** On its second try a delete locks the row and notes its version. A row may stay only as a new version of one that was there, which is what a soft delete leaves, even one that is sent twice.
An update that locks nothing reads the key again with no lock. Both cases can also be a rival's insert, so they are tried eight times and are then `invalid`.

**Tests.** `TestWriteThatATriggerOrAPolicyOnlySkipsIsRefused`, `TestDeleteThatARivalsInsertFollowsIsTriedAgain`, `TestDeleteThatATriggerSkipsReturnsTheRowThatStays`.

**Cost.** None for a write that succeeds at its first try.
