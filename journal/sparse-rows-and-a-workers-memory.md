# Sparse rows took a worker past its memory

**Found by** the tester of the core (a model).

**How it showed.** With 60,000 rows of 250 null columns, replay into MongoDB took a worker to 791 MiB. The copy of as many with 400 took it to 807.

**Cause.** Chunks and batches are cut by the size of their rows. A null takes a byte there, and about 25 in a document. The connector made all of a chunk's or a batch's documents before it sent any.

**Fix.** What a document takes beyond five times its row counts as excess, and at most 1 MiB of that is sent together. Replay makes and sends such runs one after another, in the batch's one transaction.
The copy first checks each row alone, and makes a transaction's documents when its turn comes. The two cases now peak at 453 MiB, and at 468 to 549 with the sweep.

**Failed attempt.** Making the documents late, in transactions of the usual 4 MiB, still reached 666 MiB.

**Test.** `TestSparseRowsAreNotAllHeldAsDocuments`.

**Cost.** The copy encodes sparse rows twice, and both send them in more commands. Other rows cost one more addition.
