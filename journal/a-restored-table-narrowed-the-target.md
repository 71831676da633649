# `recopy` after a restore took rules and widths from the live target

**Suspected by** a tester of the operator's tools (a model).

**How it showed.** After a cutover, one table of the closed PostgreSQL was restored with `pg_restore` from a dump that lacked a unique index. The advised `recopy` exited 0, with a definition for the live MongoDB that had no such index.
After a restore of the whole server it went ahead in the same way with a `varchar(2)` that had since been widened, and an enum that had since got a label.
A tester then showed the same with a `NOT NULL` that had been dropped, after which saved documents were no rows.

**Cause.** `recopy` compared the tables with the plan only if the source's bookmark had gone back, which a restore of one table leaves alone. And it looked only for a missing column, index or `NOT NULL`.

**Fix.** A table that was made again is compared too, and so are types, labels, and rules that only the restored table has. The way on is the same: make the change again, or give `--accept-loss TABLE`.

**Not a bug.** The suspicion was that a column is dropped. That was refused already: the columns of a table that was made again are paired by name, and one that is missing may have been renamed.

**Tests.** `TestTableThatIsRestoredOnAClosedSourceTakesNoColumnOrRuleAlong`, `TestClosedSourceThatIsRestoredToNarrowerTypesLeavesTheTargetItsOwn`.

**Cost.** After a cutover, a table that is dropped and made again on purpose, with other types or rules, needs `--accept-loss`.

**What the next tester (a model) found.** A table that `--accept-loss` named was paired by column number again. A column that had been made again had the number of one that was given up, and got its values on both sides.
The acceptance now lifts only the refusal. Test: `TestColumnThatIsGivenUpAfterARestoreLeavesItsValuesToNoOther`.
