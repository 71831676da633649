# A widening hid that the keys had been converted

**Found by** the tester of the core (a model).

**How it showed.** One `ALTER TABLE` widened an integer and put the key in lower case. MongoDB then had each row under both keys, and that drift blocked the cutover until `repair`.

**Cause.** A rewrite that comes with a widening is followed by a sweep, which may mend columns and remove no document. Only a key of a new type lifted that limit.

**Fix.** If any other change to a column of the key may have come with the rewrite, a standby target is copied again. That keeps the documents whose rows are gone, which a sweep with no limit would have erased. A live target is compared, as before.

**Cost.** A new copy where one statement widens an integer and makes a `varchar` key longer.

**Test.** `TestKeysThatAreConvertedBesideAWideningLeaveNoOldDocument`.
