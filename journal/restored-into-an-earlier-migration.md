# A store that was restored into an earlier migration could not be taken back

**Found by** the tester of the operator's tools (a model).

**How it showed.** In a second wave, a closed PostgreSQL was put back to a backup from before the first wave's `finish`. It was never closed again, and acknowledged writes that nobody read. MongoDB, restored in the same way, left `recopy` retrying for ever, and no migration could start after `abort`. After `finish`, a built-in shard that was restored to before the cutover stayed fenced although `accept-loss` said that it served.

**Cause.** A store that is in another migration refuses `Prepare`. The cluster had ended that one itself, and had forgotten it.

**Fix.** The plan lists the last 64 migrations and how each ended. When a store refuses `Prepare`, the leader ends there once more each of those that the store has a fence of, and tries again. That closes the first wave's tables and drops its slot too. `accept-loss` does the same for the lost shards, and so do `abort` and `finish` for a store that has no record of their own migration, except that they never open a side that the backup has closed. Since that would strand an earlier wave, as a tester of the fix (a model) showed, `abort` is then refused and names `recopy`. All four connectors get this through `Retire`.

**Test.** `TestASourceThatIsRestoredIntoAnEarlierMigrationIsClosedAgain`, `TestATargetThatIsRestoredIntoAnEarlierWaveHasAWayOn`, `TestAnAbortDoesNotLeaveAnEarlierWaveClosed`, `TestAShardThatIsRestoredIntoAFinishedMigrationServesOnceItsLossIsAccepted`.

**Cost.** None. Migrations that ended before the latest one of an earlier release are not known.
