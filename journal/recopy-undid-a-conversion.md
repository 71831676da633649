# `recopy` undid a conversion that kept the column's type

Found by the tester of schema changes (a model).

**How it showed.** After a cutover, `ALTER amt TYPE int USING amt * 100` halted the table. The advised `recopy` put the old amounts back, and said nothing. So it did for a widening with `USING` beside another change, and for a key.

**Cause.** Only a column whose type had changed its form was compared on both sides.

**Fix.** The plan notes the `xmin` of each column's catalog row. In a table that was rewritten, each column with a new one is compared, and whole rows if it is in the key.
A change of `xmin` alone does not revise the plan, since the fence's own grants make one.
Comparing every column was the alternative. Any update since the halt would then have been refused, and `--as-stored` would have become a habit.

**Test.** `TestRecopyUndoesNoConversionToTheSameTypeUnasked`.

**Cost.** Undoing a conversion is itself such a rewrite, so where it does not bring the values back, `recopy` now needs `--as-stored`. `TestRecopyRefusesAChangeOfMeaningUntilItIsUndone` follows that.
