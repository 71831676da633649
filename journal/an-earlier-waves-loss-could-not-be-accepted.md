# An earlier wave's lost rows could not be accepted

**Found by** the tester of the core (a model).

**How it showed.** Once a second wave had finished, a damaged range in a table of the first refused inserts for good.

**Cause.** `repair --accept-damage` asked only about the last migration's tables.

**Fix.** It asks the target about the finished waves' tables too, whichever way the last migration ended.

**What is left.** While a later wave runs, the command covers only that wave.

**Test.** `TestLostRowsOfAnEarlierWaveCanBeAccepted`.

**Cost.** None.
