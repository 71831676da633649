# A unique index made after the cutover missed documents that omit a default

Found by the tester of schema changes (a model).

**How it showed.** A payment omitted `deleted`, whose default is false. After `CREATE UNIQUE INDEX … WHERE NOT deleted` was reported as built, MongoDB took the same payment again.

**Cause.** The document stood for the default, but the index saw no field. Only new columns were filled in before a build.

**Fix.** The default of a column that a unique index uses is filled in too.

**Test.** `TestUniqueIndexAfterTheCutoverSeesOmittedDefaults`.

**Cost.** One pass over the collection before each later index build of such a table.
