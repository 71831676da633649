# After a cutover, `recopy` could change what the documents mean

Found by the tester of schema changes (a model).

**How it showed.** A change of schema halted a table, and the advised `recopy` ruined it, mostly under a clean `verify`. `json` to `jsonb` made every object a string.
A new key emptied PostgreSQL. Documents that omitted a default got the newer default. An earlier rename was forgotten, and the gateway refused every row.

**Cause.** For a change that could not be followed, `recopy` installed the catalog's description as it was, and read the live documents by it.

**Fix.** `carryOver` pairs the columns by number and keeps the fields, defaults, retired fields and placement. It refuses a key or a type that reads a document differently.
The values that old rows got for a new column are sampled, since a rewrite erases them from the catalog. A new column that wants a living column's field gets another.

The catalog cannot tell `TYPE numeric` from `TYPE numeric USING amt / 100.0`. Refusing both would turn away a change that worked, so `recopy` compares the column on both sides.
A write since the halt looks like a conversion, and an enum that was made anew can never be undone, so `--as-stored` skips the comparison. It lifts no refusal of a key or a type.

**Tests.** `TestRecopyRefusesAChangeOfMeaningUntilItIsUndone` follows each refusal's way on to a rollback. `TestRecopyUnderALiveTargetKeepsWhatItsDocumentsMean` has the changes that go through.

**Cost.** Such a `recopy` reads the table once more, for up to a minute, and no other change is followed meanwhile. Narrowing a type after a cutover now needs a rollback first.
