# A restored live MongoDB kept a unique index that had been dropped

**Found by** the tester of the operator's tools (a model).

**How it showed.** After the restore and its `recopy`, the live target refused inserts that the source's schema allows, also after `finish`.

**Cause.** An index is dropped once the collection's roster gives it up, and the roster had gone back too.

**Fix.** Before it builds on a live target, the connector enters in the roster each unique index that has one of Tidemark's names and is not in the plan. It then goes as any other does, once the rules that take its place are built.

**Test.** `TestLiveTargetThatIsRestoredToBeforeARuleWasDroppedLosesItAgain`.

**Cost.** One listing of the indexes for each build. A plain index that came back stays, since its name does not show whose it is.
