# A column that was added and written during `start` was not copied

**Found by** a fixer (a model), whose test of another bug changed a table just after `start`.

**How it showed.** The documents lacked the new column's values. Only a later sweep showed them as drift, so a cutover before that left them behind.

**Cause.** The writes came before the position at which replay begins, and the copy ran under the plan from before the column. Following a new column counts on replay to bring its values.

**Fix.** Once a reset has fixed that position, it does not end until the plan has every column that the source has. The copy comes after it.

**Test.** `TestColumnThatIsAddedAndWrittenBeforeReplayBeginsIsCopied`.

**Cost.** Each reset describes the tables once more, and after such a change waits a few seconds for the plan.
