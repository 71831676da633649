# The way back fired a trigger, and doubled every posting

**Found by** the tester of the core (a model).

**How it showed.** A trigger that writes a second table got `ENABLE ALWAYS` after the cutover. `status` blocked the rollback over it, but replay went on firing it. After the advised fix the rollback was taken, with 20 postings for 10.

**Cause.** Only the rehearsal looked for such a trigger. Its writes are in replay's transaction, which the proof takes for Tidemark's own.

**Fix.** Replay halts before it writes a table that has such a trigger or rule, and `resume` goes on once that is mended. How each is enabled is now part of the version that every batch checks under its locks, so a batch that races the `ALTER` is rolled back.

**Cost.** One more look at the catalog in each batch. A harmless trigger of this kind now stops the way back too, where it used to block only the rollback.

**Test.** `TestWayBackFiresNoTriggerThatIsEnabledAfterTheCutover`.
