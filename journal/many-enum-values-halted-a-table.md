# Many new enum values, or a type's new name, halted a table

**Found by** the tester who worked from public reports of other tools (a model).

**How it showed.** After a cutover a deploy added 40 currencies to an enum. The table halted as rewritten, which blocked the rollback. Renaming the type halted it too.

**Cause.** A description listed the revisions that a column would have had without its last 1 to 32 values, and no more, since each costs a pass over all the labels. Types were compared by name.

**Fix.** The earlier revisions are worked out only when one has changed, and with no limit. A user's type is known by its OID.

**What the tester of the fix (a model) found.** That test is a function in the description, and the gateway compared descriptions with `reflect.DeepEqual`. So it opened its connections anew every 3 s.
It now leaves out what only the proof needs (`TestTableKeepsItsShapeAsItsPartitionsFill`).

**Cost.** A plan of an earlier release is revised once, to note those OIDs.

**Test.** `TestEnumThatGainsManyValuesOrAnotherNameHaltsNothing`.
