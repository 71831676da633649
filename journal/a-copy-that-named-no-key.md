# A copy halted over rows that it did not name

**Found by** the tester of the core (a model), whose script was lost.

**How it showed.** Two rows broke a unique index that the source's catalog called valid. The copy halted when it built the index, and said to mend "the rows that share its values".
A row that the source could not read was reported without its key too.

**Cause.** MongoDB's error quotes the values and no `_id`, and Tidemark withholds it.

**Fix.** After such a failure Tidemark groups the collection as the index would, and names two keys. The unreadable row's key is named as well. Logs leave both out.

**What did not show it.** About 30 kinds of row were copied to the real servers: documents around and over 16 MiB and the document store's 32 MiB, deep `jsonb`, long numbers, odd keys, and a row that a text index refuses.
Each was stored, or became drift under its key while the rest went on.

**Tests.** `TestRowsThatBreakAClaimedRuleHaltTheCopyByName`. `TestRowThatAShardRefusesInTheCopyIsNamedAndTheRestGoOn` passed before the change too.

**Cost.** One more pass over the collection when a unique index fails to build.
