# A misfit beside a table that had left was never answered

**Found by** the tester of the clients' records (a model). It came with the fix by which the gateway serves a table that has left.

**How it showed.** With MongoDB live, a transaction named such a table and gave a migrated `varchar(5)` eight letters. It got no answer, and the gateway went on asking PostgreSQL hundreds of times a second.

**Cause.** Such a transaction is decoded at each try, which forgot that the source had already been asked whether the column had grown.

**Fix.** The transaction remembers the view under which it has asked. That costs nothing.

**Test.** `TestTransactionWithATableThatHasLeftHearsOfItsMisfit`.
