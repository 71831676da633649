# One row under an old key hid every kept row

**Found by** the tester of the ways on (a model).

**How it showed.** A migration kept a row and was aborted, and the cluster got new credentials. `repair` went on keeping rows, but `kept` and `kept --discard` failed at the old one.

**Fix.** A batch under another key is listed as one line that says so. A discard leaves it, since nobody has seen it.

**Test.** `TestRowsKeptUnderAnotherKeyHideNoOthersAndAreNotDiscarded`.

**Cost.** A discard reads each batch once more. Such batches count against the 512 MiB until a control node with their key discards them.
