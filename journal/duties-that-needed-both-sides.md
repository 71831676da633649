# With the target down, the source stayed frozen and its log had no cap

**Found by** the tester of the operator's tools (a model).

**How it showed.** The control node and MongoDB died in an undecided cutover, and only Tidemark came back. The attempt was given up, but PostgreSQL refused writes until MongoDB returned.
After such a restart `max_retained_log` was not enforced either, in the very case that it is for.

**Cause.** A control node opens both sides or neither, and every duty waited for both.

**Fix.** While the pair does not open, reopening the live side and capping each log open their one side by themselves.

**Test.** `TestSourceReopensAndItsLogIsCappedWhileTheTargetIsDown`.

**Cost.** None. The source reopens only after the try for both has timed out, in about 10 s.

## The keepers needed both too

**Suspected by** a developer (a model), from the code.

**How it showed.** With MongoDB down, a new leader never closed a table that was made again on the closed PostgreSQL, as a restore of one table does. It took writes until MongoDB returned.
A whole server that was restored was closed, since the look at the fences already went on alone.

**Cause and fix.** The keepers of the fences, and the ending of abandoned transactions, had a loop of their own that waited for both sides. They now share the way in which the other duties open one side.

**Test.** The second half of `TestRestoredSourceIsClosedAgainWhileTheTargetIsDown`.

**Cost.** While the pair does not open, each such duty keeps its own connections to the side that is up.
