# A second wave served the first one's tables from an old disk

**Found by** the testers of the operator's tools and of the built-in engines (both models).

**How it showed.** In a second wave, a shard of the document store came back with an old or empty disk. It served the first wave's old values under a ready status. `start` also ended an earlier `Not served`.

**Cause.** The target counted as a mere standby. Its evidence was kept under the migration's name, so each wave began with none, and every reset threw it away. A loss was mended by copying the second wave's tables again.

**Fix.** A target that serves earlier tables keeps its name and its evidence from wave to wave, and the leader inspects it as it does a live side. Any loss there, on MongoDB too, halts until `recopy`.

**Test.** `TestTargetIsStillGuardedForAnEarlierWave`, with the loss before and during the second wave.

**Cost.** In a later wave, a target shard that loses its disks needs the operator.
