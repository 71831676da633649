# Just after a column was widened, the gateway rounded by its old width

**Found by** the tester of the core and the gateway (a model). It came with [the gateway's checks of values](values-that-could-not-come-back.md).

**How it showed.** After `ALTER at TYPE timestamptz(6)` on the live PostgreSQL, `23:59:59.700001` was acknowledged and stored as the next day. Longer text was refused for good. That lasted 2 s, or for as long as the control nodes were away.

**Cause.** The gateway rounded and refused by the plan, which hears of a change late.

**Fix.** The source gets the values as they were given, and refuses by itself what is too long or too large. Only the target gets the rounded ones and the plan's refusal.
Holding the request until the plan follows was considered. Without a control node it would stop writes that v0.3.0 served.

**Test.** `TestGatewayLeavesAWidenedColumnToPostgresUntilThePlanFollows`, with the control nodes down.

**Left.** What PostgreSQL would alter in silence is still refused by the plan's width for those seconds: a finer `time`, `interval` or scale. Nothing is stored wrongly.

**Cost.** If an earlier op of the same transaction fails too, PostgreSQL names that op, and the target the value. Both are final, and neither applies anything.
