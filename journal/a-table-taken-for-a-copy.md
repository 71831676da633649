# An unrelated table lost a column to another's exclusion

**Found by** a reading of the docs' caveats (by a model).

**How it showed.** A table that was made during a migration had all the column names of one with an excluded column. It was taken for a copy, and the cutover went ahead without that column's values.

**Cause.** A copy, such as a backup, has no other mark, and must not leak.

**No rule is right for both.** The two are made by the same `CREATE TABLE`, and join while they are empty. Their values tell no more: an archive, or a table that is rebuilt with new hashes, shares none with the original.

**Fix.** The column is still kept from the target, and now counts as a lost rule, which blocks the cutover and `finish` by name. The operator waives it, or moves the values to a column of another name. A table that was only renamed is known by its identity, and needs neither.

**Test.** `TestTableThatLooksLikeACopyLosesNoColumnUnasked`, which follows both ways on.

**Cost.** A real copy needs one `tidemark waive` for each such column. A table that joined under the last release is not asked about.
