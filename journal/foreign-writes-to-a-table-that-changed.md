# Foreign writes to a table that had changed

**Found by** the design review (a model).

**How it showed.** An administrator changed a type on the closed source and inserted a row. It went on no record, `recopy` deleted it, and `finish` passed.

**Cause.** A change that does not fit the plan was only a signal to look at the schema. It had no values, and the record left it out.

**Fix.** The decoder gives the logged columns as text, and the record takes them as a `misfit`. A worker records one only where it passes over it:
otherwise the same write is read again under the next plan, and would count twice. In a table with excluded columns, a value is
kept only if its column has its planned name and place.

**Test.** `TestForeignWriteToATableThatNoLongerFitsGoesOnRecord`.

**Cost.** Each logged row of a table that does not fit is turned into JSON.
