# A finished wave to another target hid the first target's waves

**Found by** a tester of the fixes (a model).

**How it showed.** One wave went to a MongoDB database, the next to another, and the third to the first again. The gateways gave `unknown_table` for the first wave's table from then on.

**Cause.** `start` compared its target only with that of the latest finished wave.

**Fix.** It looks among all the earlier targets, first by URL and then by what they hold, and takes over the waves of the one that it finds.

**The other target's own tables** still got `unknown_table`, as the review of the manual (a model) noted, since a gateway opened one target. It now opens each that the plan remembers, and `passwords` takes a finished wave's file.
A table that has been reopened on the source is forgotten there at the next `start`, or its writes would have gone to both. No leader watches an earlier target for a restore.

**Test.** `TestWavesToATargetGoOnAfterAFinishedOneToAnother`.

**Cost.** A `check` or `start` with a new URL asks the target once for each earlier target.
