# A small value swelled until its process was killed

**Found by** the tester of the gateway (a model).

**How it showed.** One put of 180 KB took a gateway past 2 GiB. One document of 8 MB did so to every worker in turn, which stopped the way back.

**Cause.** A row has its numbers in plain digits, so `1e131071` becomes 128 KiB. Only the finished row was measured. A scale, the blanks of a `char(n)[]` and a `numrange[]` did the same, and so did many columns that were each within the limit.

**Fix.** Each decoder stops as its output passes the limit: 12 MiB for a request, which gets `too_large`, and for a document that plus six times its size, since escapes in `jsonb` can take that much. Such a document is reported by key.
MongoDB's scans and both document stores' logs count the rows that they make, so many smaller documents do no better. A gateway can count a request only once it is decoded, so it decodes at most eight at a time that may swell.

**Rejected.** A bound on the ratio alone would have covered every batch at once. But the mapping itself writes `1e-6000` in 16 bytes, so it would refuse rows that PostgreSQL has.

**What is left.** A lookup by keys holds all its rows, as it does for documents that are large themselves. A bound would need every side to answer for only some of the keys, and each caller to ask again at the same watermark, which was not built (`TestLookupOfRowsThatHaveTurnedLargeIsBounded`, expected to fail).

**Cost.** One channel operation for a request to a table with decimals, `jsonb`, literals, arrays or `char(n)`. Not measured.

**Tests.** `TestSmallRequestIsRefusedBeforeItSwells` and `TestSmallDocumentIsRefusedBeforeItSwells`, which cap what is allocated, `TestBatchesAreCutByTheSizeOfTheirRows` and `TestLogsBatchIsCutByTheSizeOfItsRows`.
