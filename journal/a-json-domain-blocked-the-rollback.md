# An old row of a `jsonb` domain blocked the rollback

**Found by** a tester of the fixes (a model).

**How it showed.** A payment to a row whose `jsonb` value broke its domain's `NOT VALID` check was taken by MongoDB, and refused on the way back.

**Cause.** The way back leaves such a value alone if it is unchanged. A mend that stopped it from naming the domain could not handle JSON, and set those columns outright.

**Fix.** For JSON it names the domain again.

**Cost.** Such a domain in a schema that Tidemark's user may not use halts the way back until that is granted.

**Test.** `TestOldRowThatBreaksAJSONDomainComesBack`.

**Still open.** A check that MongoDB does not keep is in no plan, so its column is always set: `TestOldRowThatBreaksADomainsUnkeptCheckComesBack`, which is expected to fail.
The same tester found that a backfill of old rows changes the validator every 5 s. Beside transactions of 2 s that held payments for 2 to 4 s at a time, 16 s of 30. It stays, since a mended row could otherwise take its old value again. No fix of either was tried.

**The fix made a bug, which is open.** The tester of clients' records (a model) put such a domain in a schema on which Tidemark's user has no `USAGE`. In its one run, the first update after the cutover halted the way back, which v0.5.0 does not do.
By reading, the cause is that `query.assigned` names the domain in a cast. The halt advises the grant and `resume`. No fix was tried.
