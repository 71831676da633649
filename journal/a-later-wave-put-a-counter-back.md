# A later wave's cutover put a finished wave's counter back

**Found by** a tester of the operator's tools (a model).

**How it showed.** A sequence with `CYCLE` that no column owned had been handed over. The next wave's cutover took its counter from 5,120 to 110, and 2,000 of the next 3,000 numbers were repeats.

**Cause.** Such a sequence is never closed, and every wave may use one that has no owner. So each set its counter from where PostgreSQL had been left.

**Fix.** A wave leaves alone a counter that an earlier one has finished, unless its own tables use the sequence or its gateways have drawn from it.

**Test.** `TestALaterWaveLeavesAloneACounterThatItsTablesDoNotUse`.

**Cost.** None.
