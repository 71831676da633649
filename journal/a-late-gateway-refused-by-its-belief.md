# A gateway that had missed a switch refused sound transactions for good

**Found by** the tester of clients' records (a model).

**How it showed.** A gateway was paused through the second wave's cutover. It then answered `invalid`, not retryable, to a transaction over both waves, although both were live on the target.

**Cause.** It refused by the side that it took to be live, and only a fence corrects that. The same held for a value that only the source takes.

**Fix.** Such a refusal now waits for a read of one of the transaction's keys on that side. If the fence refuses the read, the gateway finds the live side, and judges again.

The tester of that fix (a model) showed the same with a gateway that had missed the wave's `start` too, and so took its tables to be in no migration. A transaction that has an earlier wave's table and one of the source's now always asks the source first.

**Tests.** `TestGatewayThatMissedASwitchRefusesNothingThatTheLiveSideTakes`, `TestAGatewayThatHasMissedAWholeWaveRefusesNothingThatTheTargetTakes`.

**Cost.** Those refusals take a read, and wait through a switch.
