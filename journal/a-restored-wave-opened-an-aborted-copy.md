# The way on after a restore opened an aborted copy

**Found by** the tester of the operator's tools (a model).

**How it showed.** Three tables were tried and aborted, and one was then moved. After `finish`, MongoDB was restored to before that cutover. `accept-loss`, or `recopy` in the next wave, opened the other two copies: they served stale reads and took an insert.

**Cause.** Both end the restored wave again, as live. Its users' stand-ins were closed in that backup, and keeping them would have closed the moved table too. So the end gave the users their own roles, and forgot the copies.

**Fix.** A side that ends as live beside an aborted copy is first opened as a cutover opens it, and keeps its stand-ins.

**Test.** `TestAbortedCopyStaysClosed`, its case `WhenABackupOfItsWaveIsFinished`.

**Cost.** None.
