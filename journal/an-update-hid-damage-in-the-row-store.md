# An update hid silent damage in the row store

**Found by** the developers, who had written it down as a limit.

**How it showed.** A stored row was changed without its sum, and the application added to it before the scrub came by. The wrong result got a good sum and was replayed, and nothing was ever reported.

**Cause.** Only the scrub compared a row with its sum.

**Fix.** A read for a transaction that writes does so too, and leaves the note that the scrub would have. The scrub reports it until it is mended, as [in the document store](document-store-scrub.md).

**Not chosen.** Checking as the storage node applies a write, which would put two reads for each row on its one thread. Checking every read of the application's, which took about 40% more CPU for plain gets.

**Test.** `TestUpdateOfADamagedRowIsRefusedAndLeavesTheDamageVisible`.

**Cost.** One more point read for each row that an update fetches. `BenchmarkExecute/Add` took 82 s of CPU against 59 s for 1.5 M rows, in one pair of runs on a loaded machine. Hot rows are in the primary's cache, and cost nothing.

**Later.** The update was still made from the wrong row. It is now `unavailable` until the row is mended or put again. The storage node marks that one row in its reply, since an error would have refused every transaction of the batch.

**What is left.** An application that reads a damaged row, and puts a whole row in another transaction, still hides it.
