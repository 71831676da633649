# A widened key hid every row

**Found by** the tester of the core and the connectors (a model).

**How it showed.** A key of `numeric(10,2)` was mapped `as: string`, and was changed to `numeric`. That was followed, `verify` was clean, and the cutover went ahead.
The gateway then found none of 50 rows, and took an insert of a key that existed.

**Cause.** An `_id` has its column's scale, or with no scale as few digits as will do. The documents had `"1.50"`, and the new definition looked for `"1.5"`. PostgreSQL rewrites nothing for this change, so no copy followed.
It was the same for a key of over 34 digits, which is a string under any mapping.

**Fix.** A change of scale of a key that can be held as text counts as a rewrite. Before a cutover the table is copied again. After one it halts, and `recopy` refuses until the change is undone.

**Test.** `TestKeyThatLosesItsScaleHidesNoRow`, in which a key that is always a Decimal128 is still followed, on either side.

**Cost.** That copy or halt, also for a key that is declared with over 34 digits and holds no such value.
