# An older `mongorestore` brings back nothing of a table with claims

**Found by** the tester of the operator's tools (a model).

**How it showed.** With MongoDB's tools 100.11, a dump and a restore left 0 of 100 documents, and exited 0. The tools 100.13 restore them all.

**Cause.** The validator demands an empty timestamp, which the server fills in on a plain insert. The older tool does not ask it to leave that alone.

**No fix in the validator.** The field is there to refuse an old document that is inserted again with its old receipts. That is byte for byte what such a restore sends. So `check` and the manual name the version that is needed, and the manual has the two steps for any other tool.

**Cost.** None.

**Test.** `TestTableWithClaimsIsRestoredByPlainInsertsAsTheManualSays`.
