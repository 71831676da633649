# An embedded table's unique rule missed long decimals

**Found by** a tester (a model).

**How it showed.** Under `UNIQUE (account, asset) WHERE amount > 0` on an embedded table, the gateway acknowledged a second row whose amount had 36 digits. The rollback was then refused over drift.

**Cause.** Such an amount is a string, which the condition passed over. A flat table refuses the values that its index would misjudge. An embedded one dropped those refusals wherever a source's row could have the value, and still counted the rule as kept. So it also took 1.5 and a string of 1.5 with forty zeros for two values.

**Fix.** An embedded rule is an expression, not an index, so it now orders a string by its digits, as checks do. Refusing the strings would have frozen each family that an earlier release had given one. A unique value whose spelling would hide a duplicate is refused as in a flat table, and one that the source already has stops the copy by name.

**The first try had no way on.** That stop advises `waive`, which knew only the rules of root tables. It now takes an embedded table's too.

**Cost.** One pattern for each long decimal that such a condition reads.

**Test.** `TestEmbeddedRuleJudgesLongDecimals`.
