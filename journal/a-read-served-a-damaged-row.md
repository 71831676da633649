# The row store served a damaged row

**Found by** the tester of the leads (a model).

**How it showed.** A get returned a silently damaged balance. The application put the row back, which gave it a good sum, and replay overwrote the target's good copy. Nothing was ever reported.

**Cause.** Only reads for an update were checked against their sums. [The earlier fix](an-update-hid-damage-in-the-row-store.md) had left plain gets out for their cost.

**Fix.** Every read for the application is checked, refused if it is damaged, and noted for the scrub. The flag that told the two kinds apart is gone.

**The first try broke a way on.** After `abort`, `repair --accept-damage` left the lost keys refused, since their sums had outlived them and no scrub ran any more. `TestLostRowsCanBeAcceptedAfterTheMigration` caught it. That command now scrubs the nodes too.

**What is left.** A node with no replica accepts what it stores once the scrub has reported it, and serves the damaged row from then on. The key is then on record, and blocks a switch.

**Test.** `TestReadOfADamagedRowIsRefusedAndLeavesTheDamageVisible`.

**Cost.** One more point read for each row that a get fetches from the row store, which then serves [a third fewer](what-the-fixes-after-v0.5.0-cost.md).
