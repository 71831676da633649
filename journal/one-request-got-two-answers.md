# One request got another answer from each side

**Found by** the tester of the gateway, a reviewer and the developers (models).

| How it showed | Cause | Fix |
|---|---|---|
| A long value under `STORAGE EXTERNAL` was refused by PostgreSQL, and taken on MongoDB, where it blocked the rollback | The trial index compressed in the default way | It takes the real index's storage and compression |
| An `add` or an `update` of a key that is too long was `not_found`, and then `invalid` | Its key was judged as one that is written | Only a `put` and an `insert` write their key |
| An `add` that overflows only within a check was `overflow`, and then `invalid` | PostgreSQL has one error for both overflows | The statement tests the sum itself, and fails in a way of its own |

**Cost.** An `add` on PostgreSQL sums in `numeric`, which was not measured. An overflow within a check is now `invalid` there.

**Tests.** `TestLongValueOrKeyGetsOneAnswerOnBothSides`, `TestOverflowInAnExpressionGetsOneAnswerOnBothSides`.
