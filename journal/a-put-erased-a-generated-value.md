# A put erased a generated value

**Found by** the tester of the core and the gateway (a model). It came with [the gateway's checks of values](values-that-could-not-come-back.md).

**How it showed.** While MongoDB was live, a row was read and put back with another note. Its generated column became null, and stayed so after `finish`. The application could no longer supply the value either.

**Cause.** The gateway dropped every generated value of a `put`, as PostgreSQL does. But only PostgreSQL computes it again.

**Fix.** MongoDB stores the given value, as in v0.3.0. A `put` now also reads the old row: a value that is omitted stays while its inputs do, and one that is put back beside a changed input becomes null.
After `finish`, a value that an op names is always stored. An `update` used to null it if it happened to equal the old one.

**Test.** `TestPutKeepsAGeneratedValueUntilItsInputChanges`. The test of one answer demanded that a put's value be dropped, and now gives the right value and demands it back on both sides.
The tester of this fix (a model) judged that weaker, since MongoDB now stores a wrong value too. The old demand stands in `TestPutStoresNoWrongGeneratedValue`, which is expected to fail: without computing it, a wrong value cannot be told from a right one.

**Narrowed later.** Until `finish`, a row that has a value keeps it while its inputs stay, whatever a `put` gives. That is PostgreSQL's answer too, and `TestPutStoresNoWrongGeneratedValue` now demands it.
The test is still expected to fail for a new row, and the same holds for changed inputs. Only PostgreSQL can compute those.
In return, a `put` can no longer correct a value that a plain driver has left stale. A driver or a rollback can.

**Built and undone.** The gateway had the PostgreSQL that stands by compute each `put`'s generated columns, with the code that does so for the log. A new row then got the right value, and the median `put` took 12.6 ms against 10.2 ms, on a busy machine.
With PostgreSQL stopped, the wrong value was stored again. To refuse or wait instead would stop the live side's writes whenever the standby is down, and they go on today. A standby that hangs would hold up each batch until its timeout.
It also hides the application's mistake only until `finish`, when there is no way back.

**Cost.** One read for each `put` on such a table. Before `finish`, a right value that equals the old one beside a changed input cannot be told from a stale one, and becomes null.
