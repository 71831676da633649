# A key with microseconds was no Date

**Found by** a tester (a model).

**How it showed.** A table's whole key was a `timestamptz` from `now()`. The manual and the models said Date, and a query for the day found 0 of 100 rows.

**Cause.** `_id` and an array's element have no room for a companion field, so a finer time is `{date, micros}` there. The models called that a date, and the manual had lost the form.

**Fix.** `check` names the column and advises `as: micros`. The models have both types, and the manual has the form. The stored form stays: two keys within one millisecond need two `_id`s, and another default would give the tables of one application different types.

**Cost.** A program that is checked against the models must now tell the two types apart.

**Test.** `TestColumnsWithASecondFormAreNamed`.
