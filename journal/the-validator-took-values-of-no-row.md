# The validator took values that no row can hold

**Found by** the testers of PostgreSQL, of plain use and of public reports (models).

**How it showed.** After a cutover MongoDB acknowledged `19.99 * 100` for a `bigint`, 19.99 for a `numeric(40,15)`, any sub-document for a time, and a date past PostgreSQL's last year. The gateway could not read those rows, and the rollback was refused.
A unique `bytea` was taken twice, the second time as a UUID.

**Cause.** The validator imitated the decoder case by case, and its test asked only that it refuse nothing sound. `multipleOf` rounds a double to 15 digits first.

**Fix.** One test now puts about 700 values of every BSON type into each column type and mapping, by insert and by update. The validator must take just those that decode and that PostgreSQL stores unchanged. The old one took 5,894 of its documents wrongly.
Beyond the reports these were: columns mapped `as: string` or `as: micros`, long decimals as strings, integers and decimals that a float cannot hold, companions, text that is not UTF-8, a long `name`, a repeated field, other spellings of a time or a decimal as a key, and the elements of arrays.
Doubles are judged by `$mod`, which is exact, so a whole number that comes as a double is still taken.

**Wrong guesses.** Bounds cannot find a binary's subtype, as they do a UUID's, because binaries are ordered by length first. The validator uses `$_internalSchemaBinDataSubType`, which is undocumented. The tests pass with it on 8.0 and 8.3, also for a client of the strict API.

**What is left.** A few sound forms are refused because no expression can judge them: a double with over 18 places as a `numeric` key, a decimal over 1e49 for a float, and some strings with an exponent.
`jsonb`, an array's shape, the subtypes of its binaries, and the literals that only PostgreSQL reads are still named as unchecked columns. A key's `__exact` companion is compared with `_id` only if it is a number.

**Cost.** Validating an insert of seven columns took about 19 µs in place of 8, over three runs of 50,000 on a busy machine.

**Test.** `TestValidatorTakesJustTheValuesThatPostgresStores`.
