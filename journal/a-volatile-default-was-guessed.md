# A volatile default beside a widening was guessed

**Found by** the tester of the core (a model).

**How it showed.** With MongoDB live, one statement widened an integer and added a column with `DEFAULT random() < .1`. Every document was filled with `false`, and the rows that had got `true` showed as drift.

**Cause.** After a rewrite the catalog no longer says what the old rows got, so the leader takes the value that most of a sample has. A widening hid that the default itself had called for the rewrite.

**Fix.** The catalog says whether a default is volatile. If it is, and the old rows are not null, the table halts as it does without the widening.

To ask the whole sample for one value would have missed a rare one.

**Cost.** A column that is added with a constant and given a volatile default, all beside a rewrite, now halts its table too.

**Test.** `TestVolatileDefaultBesideAWideningIsNotGuessed`, which first follows a volatile default that no old row got.
