# A small value swelled until its process was killed

**Found by** the tester of the gateway (a model).

**How it showed.** One put of 180 KB took a gateway past 2 GiB. One document of 8 MB did so to every worker in turn, which stopped the way back.

**Cause.** A row has its numbers in plain digits, so `1e131071` becomes 128 KiB. Only the finished row was measured. A scale, the blanks of a `char(n)[]` and a `numrange[]` did the same, and so did many columns that were each within the limit.

**Fix.** Each decoder stops as its output passes the limit: 12 MiB for a request, which gets `too_large`, and for a document that plus six times its size, since escapes in `jsonb` can take that much. Such a document is reported by key.
MongoDB's scans and both document stores' logs count the rows that they make, so many smaller documents do no better. A gateway can count a request only once it is decoded, so it decodes at most eight at a time that may swell.

**Rejected.** A bound on the ratio alone would have covered every batch at once. But the mapping itself writes `1e-6000` in 16 bytes, so it would refuse rows that PostgreSQL has.

**A lookup by keys** still held all its rows. Those of the proof now have room for 16 MiB beyond twice what they expect. Every side refuses one that needs more, and the caller goes on with an eighth of the keys at a time.
No watermark has to be kept for that, since each part is judged by itself (`TestLookupOfRowsThatHaveTurnedLargeIsBounded`, `TestRowsThatHaveTurnedLargeAreJudgedInParts`). It costs an atomic addition for each row, and a refused lookup may have moved all its rows.
Replay's own lookups, which complete partial rows, have no such bound. Nor do the proof's reads of a span or of single columns, so `TestLookupThatIsGivenNoRoomIsBounded` is expected to fail. A `recopy` of 400 rows of 1.8 MB took a worker to 493 MiB, and to 542 MiB without the bound, in one run each.

**Cost.** One channel operation for a request to a table with decimals, `jsonb`, literals, arrays or `char(n)`. Not measured.

**Tests.** `TestSmallRequestIsRefusedBeforeItSwells` and `TestSmallDocumentIsRefusedBeforeItSwells`, which cap what is allocated, `TestBatchesAreCutByTheSizeOfTheirRows` and `TestLogsBatchIsCutByTheSizeOfItsRows`.
