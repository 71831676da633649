# A table that was made again after the cutover got no index

**Found by** the tester of the operator's tools (a model).

**How it showed.** A table was dropped before the cutover and made again after it. It joined, but no later index was built, so MongoDB took a duplicate and `finish` was refused for good.

**Cause.** The wipe of a table that leaves is the first step of a copy, and its gate stayed there. Indexes wait for a copy's end, and a table that joins a live target gets no copy.

**Fix.** A live MongoDB ends such a gate as it takes the table in. `recopy TABLE` does the same for one that is stuck already. It costs one count for each revision.

**Test.** `TestTableThatWasDroppedAndIsMadeAgainAfterTheCutoverGetsItsIndexes`.
