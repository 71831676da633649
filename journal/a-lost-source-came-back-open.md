# After `finish --accept-unchecked`, a restored source served beside the target

**Found by** the tester of the operator's tools (a model).

**How it showed.** PostgreSQL died, the migration was finished without it, and a backup from before the wave's `start` was restored at its address. The application read and wrote the moved tables there, while `history` said "cleaned up the source".

**Cause.** A source with no fence of the migration counted as retired. The watch for restores had no earlier sighting, so it took the open tables for reopened ones.

**Fix.** The leader looks at the tables of a source that `finish` had left. If one of the wave's is open, it puts a closing on record, which covers the earlier waves' too.

Its tester (a model) found that a backup which lacks the last wave's tables left the earlier waves' open, since only the last were asked about. All that were moved now are.

**Tests.** `TestLostSourceThatIsRestoredToBeforeTheWavesIsClosed` and `TestLostSourceThatComesBackWithoutTheLastWavesTablesIsClosed`.

**Cost.** Such a source that is reopened by hand before Tidemark has reached it is closed once more.
