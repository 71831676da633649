# A restored PostgreSQL kept a wave to another target open

**Found by** the tester of the operator's tools (a model).

**How it showed.** One wave went to one MongoDB database, and the next to another. PostgreSQL was restored to before the first. Its table took writes there while MongoDB served it, through `recopy` and `finish`.

**Cause.** The plan listed as closed only the tables that had gone to its own target.

**Fix.** It now also lists those that went from the same source to any other, unless they have been reopened by `start`.

**Test.** `TestRestoredSourceHasAWaveToAnotherTargetClosedAgain`.

**Cost.** One more query of the source in such a `check` or `start`.
