# The validator of a wide table

**The problem.** A write cost MongoDB 0.6 ms at 100 columns, 8 ms at 400 and 15 ms at 600, against 0.1 without the validator.

**Cause.** The server searches the document from its start for each keyword of each property of a `$jsonSchema`, and again for each `$expr`.

These are milliseconds of the server's processor for one document, on a shared machine. The columns are of five types, and half are required.

| Part | 100 columns | 400 | 1,600 |
|---|---|---|---|
| The `$jsonSchema` | 0.34 | 4.6 | 60 |
| An `$expr` for each column | 0.15 | 1.2 | 13 |
| Those in one `$expr` | | 0.64 | 10 |
| The same, after `$objectToArray` of `$$ROOT` | | 0.26 | 1.3 |
| `patternProperties`, with a list of names for each type | 0.51 | 4.3 | 49 |
| The same, with the names as a tree of characters | 0.51 | 2.2 | 11 |

So once an `$expr` has read the whole document, it finds each field in a hash table.

**Built and undone.** `patternProperties` with trees of names is linear, but each field meets each pattern, at 0.6 µs. A whole write took 2.8 ms at 400 columns.

**Chosen.** A validator that names 100 fields or more starts with one `$expr`, into which the schema's keywords and the other expressions are translated. Tests that differ only in their fields share one `$map`.
The schema and the refusals stand behind it in an `$or`, so they run only to say why a document is refused. A narrower table's validator is as it was.

**A wrong guess.** That was linear on documents that had every field, and the benchmark still gave 1.9 ms at 400 columns and 15 at 1,595. We blamed the processor's caches, and then the checks.
The cause was the times' missing companions: the hash table has no entry for those, so each look searched the document again. The tests now run on a copy made by `$arrayToObject`, for 0.15 ms at 400 columns.
The copy's size shows a repeated field, and the size of the known fields an unknown one, which spares two sets. A value whose type alone decides skips its other tests.

| Columns | Before | After, in each run |
|---|---|---|
| 100 | 0.66 | 0.42, 0.88 |
| 400 | 8.4 | 1.38, 1.40, 3.00 |
| 600 | 15.3 | 2.16, 2.58 |

Those are whole writes, on a machine with a load of about 100. The benchmark, with a check on each integer, gives 0.54, 1.2 and 6.4 ms at 100, 400 and 1,595 columns.

**What is left.** An array, or an enum of over 100 labels, still costs a search each. So does a missing field within a sub-document. A refusal costs what every write did, and its error quotes the long expression.

**Tests.** `TestOnePassTakesJustWhatItsSchemaDoes` compares the two forms over odd values. `BenchmarkValidatorOfAWideTable` has the times.
