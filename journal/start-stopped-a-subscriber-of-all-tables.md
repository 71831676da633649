# `start` stopped a subscriber of all tables

**Found by** a reading of the manual (by a model).

**How it showed.** `check` passed a database whose publication `FOR ALL TABLES` had a reader, with a warning. That publication then carries `_tidemark`, and a subscription stops at a table that it lacks.

**Cause.** Such a publication can leave out only unlogged tables, and the state has to outlive a crash.

**Fix.** `check` and `start` refuse it while another slot reads publications there, and advise publishing by schema. Some readers take new tables well, and no catalog says who reads what, so the file can accept it by name. A migration under way is not stopped.

**Cost.** Such a database needs one more step.

**Test.** `TestPublicationOfAllTablesThatHasAReaderIsRefusedBeforeTheStart`, which follows that advice through a cutover.
