# A test's proxy struck at the wrong `UPDATE`

**Found by** the suite. `TestPausedGatewayHoldsARowOnlyOnce` waited for five minutes for a session to hold its row.

**Cause.** Its proxy drops the replies after a request with the word `UPDATE`. The gateway's query about triggers had gained that word, so each session fell deaf before it reached the row.

**Fix.** The proxy looks for the row's own statement. The test's sessions, times and limit are as they were.
