# The largest documents could not be set aside

**Found by** the trial of public bug reports (a model).

**How it showed.** `set-aside` failed for a document within 70 bytes of 16 MiB, which then went on blocking the rollback.

**Cause.** The document is kept inside a record that names its collection and the time, and that record has the same limit.

**Fix.** A document within 1 KiB of the limit is kept as its bytes, in parts, in the same transaction.

**Test.** `TestDocumentOfTheLargestSizeIsSetAsideWhole`.

**Cost.** Such a document has to be joined before it can be read.
