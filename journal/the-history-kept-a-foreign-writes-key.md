# The history kept a foreign write's key

**Found by** the tester of access rights (a model).

**How it showed.** A card number stayed in `history` after `dismiss` and `finish`.

**Cause.** The event that announces foreign writes named the latest by its key.

**Fix.** It names only the table. Events that an earlier release wrote stay as they are.

**Cost.** None.

**Test.** `TestHistoryHasNoKeyOfAForeignWrite`.
