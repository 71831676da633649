# A default of `w: 2` passed for a majority

**Found by** the tester of clients' records (a model).

**How it showed.** With five members and a default write concern of `w: 2`, `check` and the cutover passed. A failover then undid five of five acknowledged inserts.

**Cause.** [The check of the default](an-arbiter-made-the-default-one-member.md) took any number above 1 for safe.

**Fix.** The number must be so large that it always includes a majority of the voters.

**Cost.** One more read in a check, where the default is a number.

**What is left.** Behind routers only the members in `config.shards` are counted. A default that names tags is not judged.

**Test.** `TestDefaultConcernMustCountAMajority`.
