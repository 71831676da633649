# `recopy` failed for good on a source from before `start` whose tables had changed

**Found by** the tester of the operator's tools (a model). v0.3.0 does not have it.

**How it showed.** `recopy --accept-loss source` always ended with `relation "_tidemark.tables" does not exist`.

**Cause.** The look for new partitions named Tidemark's tables before anything had asked for the fence. Its error was not the one on which a source is prepared again.

**Fix.** It asks for the fence first.

**Test.** `TestLiveSourceFromBeforeTheStartIsTakenThoughATableHasChanged`.

**Cost.** One query for each change of the plan.
