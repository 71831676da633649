# Long keys stopped all drift reports

**Found by** the tester of the core (a model).

**How it showed.** After a cutover, 50 documents with an `_id` of 12 kB, which PostgreSQL refuses, hung `verify`. No mismatch of any table was reported.

**Cause.** Suspects and verdicts went to etcd in transactions that were cut by count. One that was too large failed its round, for ever.

**Fix.** They are cut by bytes too. A key of over 256 KiB is stored once, in parts, and the records hold a stand-in. Shorter keys keep their names, so stored drift opens as it is.

**Test.** `TestLongKeysThatTheSourceRefusesAreReported`, with keys of 12 kB to 2.2 MB.

**Cost.** The parts of a long key are never removed. Pages of mismatches and questions to lanes are still cut by count, which was not tried with thousands of long keys.
