# `mongorestore` dropped the old rows that break a `NOT VALID` check

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `finish`, a plain dump and restore brought back 900 of 1,000 documents, and exited 0.

**Cause.** `mongorestore` makes a collection with its validator before it inserts, and the validator had no exception for those rows.

**Fix.** It lists them, as it does [for a domain's check](one-broken-check-lifted-the-others.md). Here the hash is of all of a row's values, so an update still has to mend it.
`finish` waits for the scan that finds them. A cutover gives it a few seconds more, and goes ahead.

**Cost.** That scan, which is not throttled, of every table with such a check, after each copy, switch, new plan and new leader.

**What is left.** Past 50,000 rows the validator exempts every key up to the last old row's, or all keys if they are not numbers. A new row there can break the check, which the application has taken over by name. That seemed better than to lose rows or refuse the cutover.
A dump that is taken before a scan has ended, as just after a large table gets a column, still needs `--bypassDocumentValidation`.

**Test.** `TestOldRowsThatBreakACheckCanBeRestored`, whose last step is expected to fail.

**An upgrade freezes old rows.** A tester of the fixes (a model) found that rows which break a domain's `NOT VALID` check take no update after the upgrade from v0.5.0, for 4.4 s with 200,000 rows. The new leader makes the validator strict before its scan has listed them.
We coded a fix that keeps v0.5.0's moderate level until the scan ends. It passed the connector's tests of validators, but came too late for the release. `TestOldRowTakesUpdatesThroughAnUpgrade` is expected to fail.

**Error 10334 with 45,000 listed rows** was suspected. Plain inserts and updates did not show it, on a replica set or on two shards, but each refusal's text had 1.7 MB. The gateway was not tried.
