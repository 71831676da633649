# A restored source was open for a moment

**Found by** a developer who read the code (a model).

**How it showed.** With the target live, a source that had lost its record was prepared, and closed one call later. A test of the connectors showed that it took the write of a gateway that had heard of no switch in between.

**Cause.** `Prepare` always recorded a source as live.

**Fix.** It asks the control state whether the target is live, and if so records the source as closed in the same commit.

**A failed try.** On PostgreSQL the first try called `move`, which refuses to go from live to closed within an attempt.

**Test.** `SourceThatIsPreparedAsAStandbyIsNeverOpen`, in each source's `TestConformance`.
