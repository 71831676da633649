# A pattern excluded nothing

**Found by** the tester who followed the docs as a user (a model).

**How it showed.** With `exclude_tables: ["public.card_*"]`, as `pg_dump` takes it, `card_vault` was copied after a warning.

**Cause.** A pattern that matched nothing was always taken to be for tables to come.

**Fix.** An exclusion is refused if it can never match, or if a table that would be copied matches it as other tools read it: with its schema or database, in any case, with quotes or other wildcards.

**The first fix refused too much,** as its tester (a model) found: `*$*` for `mlog$_acct`, and `Log*` beside `login`. A pattern that does match a table is now read only with the schema named.

**What is left.** A misspelt pattern still only warns. To refuse every unmatched one would turn away `archive.*` for a schema that is still empty.

**Test.** `TestPatternThatMissesTheTableItWasMeantToExcludeIsRefused`.
