# The Node.js client took a claimed value twice

**Found by** a tester (a model).

**How it showed.** With a UUID key and the driver's `promoteBuffers`, two users got one email.

**Cause.** The claim's owner was read as plain bytes, so its row was not found, and the claim looked stale.

**Fix.** The client's own reads set every option that changes a value. Python's now have their own codec options too. The Node.js driver cannot read an infinite date at all, so a claim that has one is refused there, and its transaction cannot commit. That refusal has no test.

**Test.** `TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters`, whose Node.js program has that option.

**Cost.** None.
