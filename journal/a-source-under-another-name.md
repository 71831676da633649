# A source under another name split transactions

**Found by** the tester of the core (a model).

**How it showed.** The file listed the row store's replicas in another order than the gateways' `--source`. A transaction over a migrated table and another got `invalid`, also after `abort`.

**Cause.** The gateway compared the two URLs as text.

**Fix.** It compares the stores' identities, or else the URLs' parts. If the identity is not yet known, the read that confirms a refusal learns it, and the transaction is judged again.

**Test.** `TestSourceUnderAnotherNameSharesTransactionsWithItsOtherTables`.
