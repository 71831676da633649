# A batch that was too large was sent again for ever

**Found by** the tester of the built-in engines (a model).

**How it showed.** A backlog of rows with hundreds of null columns stopped replay, and a `recopy` of large rows never ended.

**Cause.** Batches are cut by the size of their rows, or by a count of keys. The stores limit what they are sent, and a document names every column. The refusal counted as passing.

**Fix.** A batch that is refused as too large is halved: replay's by position, and a repair's by keys. Weighing each change by its document was considered. It costs every change something, and covers only one store.

**Tests.** `TestSparseRowsOfAWideTableAreReplayed` and `TestRecopyBringsBackManyLargeRows`. Their first versions passed without the fix: the rows were too few for two lanes, and a lane that keeps up never has a backlog.

**Cost.** A refused batch is encoded again for each halving.
