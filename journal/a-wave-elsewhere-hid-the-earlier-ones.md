# A finished wave to another target hid the first target's waves

**Found by** a tester of the fixes (a model).

**How it showed.** One wave went to a MongoDB database, the next to another, and the third to the first again. The gateways gave `unknown_table` for the first wave's table from then on.

**Cause.** `start` compared its target only with that of the latest finished wave.

**Fix.** It looks among all the earlier targets, first by URL and then by what they hold, and takes over the waves of the one that it finds.

**Test.** `TestWavesToATargetGoOnAfterAFinishedOneToAnother`.

**Cost.** A `check` or `start` with a new URL asks the target once for each earlier target.
