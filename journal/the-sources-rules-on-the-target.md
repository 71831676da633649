# A balance went to -95 past `CHECK (bal >= 0)`

**How it showed.** After a cutover, with a default file, both the gateway and a plain driver overdrew an account. A delete did not cascade, a generated column went stale, and a query missed a document whose default was omitted. `check` had only warned, with a count.

**Cause.** Each of these needs PostgreSQL to run, and MongoDB acknowledges a driver's write before PostgreSQL hears of it.

Each rule now has one of two ends. The validator keeps it, or the file accepts it by name as the application's duty.

## Checks in the validator

The catalog reads a printed check into a `record.Expr`, which is stored in the plan, and the mapping compiles that into a `$expr`. Either step may give up, and the check is then a duty.

| Question | Options | Choice |
|---|---|---|
| The form | `record.Condition`, which partial indexes use, has only a column against constants | A tree, since `refunded <= amount` and `balance + overdraft >= 0` are what ledgers have |
| The gateway | An evaluator in Go, or the validator alone | The validator. The gateway already sends each op's write in order, so a transaction that dips below zero and comes back is refused as on PostgreSQL, and there is one implementation to get right |
| Which error comes first | An overdraft followed by an insert of a key that exists gave `exists` on MongoDB and `invalid` on PostgreSQL | A write to a table with checks counts as one that may be refused, as under a unique index |
| Arithmetic | Longs turn into doubles when they overflow | Decimal128, where the digits provably fit. An integer's overflow is a refusal, and follows PostgreSQL's order of evaluation in `AND`, `OR` and `COALESCE` |
| A decimal of over 34 digits, which is a string | `$toDecimal` rounds, and `$toLong` in a validator has crashed MongoDB 8.3 | Against a constant, its digits are compared exactly. Otherwise such a document passes, and the check is also a duty |
| NaN | MongoDB sorts it below all numbers and PostgreSQL above, so `NaN >= 0` differs | It is replaced by a text, which MongoDB sorts above numbers |
| Times | A date has milliseconds | A pair of milliseconds and the companion's microseconds |
| `NOT VALID` | The strict level would refuse updates of old rows as PostgreSQL does, but also the fills of new columns in them | The moderate level stays, and the check is both kept and a duty |
| Reading the check | `pg_get_expr` locks the table, so one `ALTER TABLE` would stall every node that opens the source | It prints against `information_schema.routines`, whose 82 column names are mapped back by number. A wider table is locked as before |

`TestValidatorJudgesEachCheckAsPostgresDoes` gives PostgreSQL and a real validator about 110 fixed checks and 40 random combinations, each on 250 random rows of edge values, as the mapping writes them and as a driver might. It takes 15 s.

**What it found.** Every check made only of null tests refused every document: the list of type guards was empty, and an empty Go slice became `$and: null`. `trim(v)` of a `varchar` was not compiled, since the server hides that cast.
And one expectation was wrong: `b * b * d` is exact, because the inner product must fit a `bigint`.

**Found by reading.** A sum of 60 columns nests deeper than MongoDB stores, which would have refused the cutover with no way on. A filter of over 100 levels is now a duty.

**Generated columns** use the same tree: the field must be null or right. Null is taken because the gateway writes it when PostgreSQL cannot be asked. This part ends at `finish`.

**Cost.** A refused gateway write makes its group run again in halves, as a duplicate does. The validator's cost for each write was not measured. Tests that used a check to make drift now use one that divides.
A document that already breaks the validator is not validated on update. That takes a `NOT VALID` check, a check added after the document was written, or a write that bypassed it.

## Duties by name

An earlier attempt refused the same things and was undone, because nearly every schema was refused. Now `init` writes the list, so its file starts unedited.

- Duties are not stored in the plan, so a new foreign key revises nothing. It blocks a cutover and `finish` until it is waived.
- A column's duties have suffixes, such as `.default`. With a bare `TABLE.COLUMN`, `init` would also have accepted the loss of that column's large objects. A constraint that shares its name with a unique index is renamed for the same reason.
- A default is no duty where the validator requires the field, as for `NOT NULL DEFAULT now()`, since leaving it out fails at once.
- `every foreign key` and its like are for schemas that change often. The tests' rig uses them.
- A plan says whether it asks for duties. One that v0.4.0 began does not, so it goes on as its operator was told it would. It does get its checks.

**A default that comes after the cutover** is withheld again, as in the earlier attempt. An insert with `credit: 1`, and `$inc` by 1 after an insert that lacks the field, leave the same document, so a validator has to refuse one of the two inserts. It refuses the one that no running program makes.
The first version never let go: a waiver changes nothing in the description, so the comparison with the plan ended before it looked at the file.

**Constant defaults.** `0` in a `money` column was taken for an expression. The server now computes each default whose stored tree has only constants, casts and its own immutable functions. Parsing more forms in Go was the other way, and would have had to repeat each type's input rules.

**Large objects** can be referred to from any column, as `text` is under Hibernate, so any database that has one is refused until it is accepted. `init` does not write that.

**An index whose expression can fail** is a check in all but name: MongoDB took `"abc"` beside an index on `(ref::int)`, and the row blocked a rollback with no warning.
The gateway could ask PostgreSQL about each such row, but a driver cannot, so it is a duty. It is found in the stored tree, by a cast from text, a division, a cast of `jsonb`, or a function that is not written in C.
To name every expression would have made a duty of each `lower(email)`. So a rarer failure, such as `sqrt` of a negative number, is still not named (`TestIndexThatCanFailForARowIsACheckToTakeOver`).
An integer's overflow was missed at first. Such an index is now a check that holds wherever it can be computed, or else a duty (`TestOverflowInAnExpressionGetsOneAnswerOnBothSides`).

**One answer for an overflow.** The same 4,000 random transactions got 5 different codes on the two sides. PostgreSQL's side took any number out of range for an `overflow` if the transaction had an `add`, though it came from another op's check, and so hid an `exists`.
Only the `add`'s own statement now counts (`TestOverflowInACheckIsNotBlamedOnAnotherOpsAdd`). An `add` whose sum fits, and overflows within a check, is still `overflow` there and `invalid` on MongoDB.

## The file

- `shard_key` of a whole composite key became a hash of `_id`. Lanes follow the shard key, so a stored placement says whether it is taken as named, and an older migration keeps its hash.
- That rewriting is why `init` could print `shard_key: [id]` as the default, which it is not for a table with another unique index. It now prints none.
- The other fields were read for the same fault. `readers` on a built-in engine and a table that is both listed and excluded were passed over, and are now refused. A `shard_key` on a replica set gets a warning, since one shard obeys any key.
  `as` on an array in the primary key was passed over too. To obey it would change the `_id` of stored rows, so it is refused, but not in a running migration that has it, which would halt.
- The advice for a missing key now looks at partitions' own keys, publications, typed tables and extensions. The suite has no pg_partman, so its test renames another extension. With the real 4.7 on PostgreSQL 15, run once, maintenance went on.
