# One value, refused under a code of the setup, halted the way back

**Found by** the tester of the core and the gateway (a model), past [the fix for unlisted codes](one-row-under-an-unlisted-code.md).

**How it showed.** An `ltree` with a label of 1,001 characters halted replay of every table, with no key named. Mending the row and `resume` did not help once other writes lay between the two versions.

**Cause.** Classes 42 and 0A were taken for faults of a table's setup. Input functions raise them for single values too.

**Fix.** Such an error blames rows if the same statement passes with none. An error from within a function, or for a missing right, still halts: it would meet every row, and the run with no rows would not show that.

**Test.** `TestRowThatATypeRefusesUnderACodeOfTheSetupIsNamed`, with an insert and an update.

**Cost.** One empty statement for each such failure.
