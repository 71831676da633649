# A word index behind a tenant's column was dropped in silence

**Found by** a tester (a model) who moved Lago's schema, which has 18 of them.

**How it showed.** `gin (organization, name gin_trgm_ops)` was in use. Nothing named it, the cutover was accepted, and a search read 20,000 documents for one.

**Cause.** An index counted as served if any of its columns got an index on MongoDB.

**Fix.** One that finds rows by each column alone is served only if all of its columns are. Otherwise it is named, and only a declared index on one of the remaining columns stands for it. The tenant's index is still built.

**Cost.** A migration under way may need one more `waive` before its first cutover.

**Test.** `TestWordIndexBehindAnotherColumnIsNamed`.
