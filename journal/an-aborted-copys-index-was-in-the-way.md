# An aborted copy's plain index halted the next migration

**Found by** the tester of the core and connectors (a model).

**How it showed.** After `abort`, an index was made again under its name on other columns. The next migration copied the table and halted: "the collection has another index of that name".

**Cause.** A new migration dropped only the unique indexes that the last had left.

**Fix.** On a collection that an abort has left, it also drops an index that has a planned one's name and other fields.

**Test.** `TestIndexThatChangedSinceAnAbortIsBuiltAnew`.

**Cost.** Two more listings of such a collection's indexes. Other plain indexes stay, since their names do not show whose they are. If the first try at preparing the target fails midway, or the table joins later, the halt still comes, with its way on.
