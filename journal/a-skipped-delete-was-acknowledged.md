# A delete that did nothing was acknowledged

**Found by** the tester of the core and the gateway (a model). The other two cases were leads from testers.

**How it showed**, on PostgreSQL through the gateway:

- A trigger or a row-security policy skipped a `delete`. The transaction's other writes committed, and the row stayed.
- A `delete` found no row, a rival inserted one, and that row came back as the delete's result.
- An `update` of a row that a policy lets the user read and not update gave `not_found`, while a `get` gave the row.

**Cause.** Any row that was there after a delete was taken for a soft delete. And the read that tells why an update wrote nothing takes a lock, to which the `UPDATE` policy applies.

**Fix.** On its second try a delete locks the row. A row may stay only if it was there before, and has been written by that delete.
An update that locks nothing reads the key again with no lock. Both cases can also be a rival's insert, so they are tried eight times and are then `invalid`.

**Tests.** `TestWriteThatAPolicyPassesOverIsRefused`, `TestDeleteThatARivalsInsertFollowsIsTriedAgain`, `TestDeleteThatATriggerSkipsReturnsTheRowThatStays`.

**A delete that a trigger only skips** was at first still acknowledged, since refusing it [hid a resent payment's `exists`](a-resent-soft-delete-was-invalid.md).
The gateway now [looks for the id itself](a-resend-with-its-id-last.md), so that delete is `invalid` (`TestDeleteThatATriggerOnlySkipsIsRefused`).

**Cost.** None for a write that succeeds at its first try. A soft delete that finds nothing left to do is `invalid`, since it looks the same as a skip.
