# After a `finish` beside an aborted copy, new users could use that copy

**Found by** the tester of the operator's tools (a model).

**How it showed.** One table's migration was aborted, and another's finished. A MongoDB user who was made then read the first table's stale rows, and its inserts there were acknowledged and went on no record.

**Cause.** [Later users](later-users-after-an-abort.md) were fenced only if the last migration had been aborted.

**Fix.** They are also fenced after a `finish`, while one of the aborted copies exists. A collection that was made in a copy's place does not count.
The stand-ins had reached the moved collections through openings, which nobody makes after the end, so a stand-in for a new role would have locked its user out of production.
So after a `finish` the fence covers the aborted copies alone, and each stand-in names the moved collections itself.

**Test.** `TestFenceThatOutlastsAFinish`. It also runs the manual's scripts, which make Tidemark's next user and lift the fence.

**Cost.** Until the copy is dropped or the fence lifted, a later user gets a stand-in, with its limits: no insert that makes a collection, no change stream on the whole database, and no making of users.
Each control node lists the collections once more every 0.5 s.

**Still open.** As after an `abort`, a role that is granted beside its stand-in opens the copy.

A collection that is made in a dropped copy's place stays closed to users who hold stand-ins, as the tester of the last fixes (a model) found. This fix widened that to users who are made while another copy exists.
`keepLingering` covers every aborted copy's name, whatever has that name now. No fix was tried. `TestCollectionInAnAbortedCopysPlaceIsOpenAfterAFinish` is expected to fail.
