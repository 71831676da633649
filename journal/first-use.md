# A first use, from the manual alone

The tests are written with the code in view, so they cannot show what the manual and the messages leave out. This trial
used only README.md and docs/: PostgreSQL 18 and a MongoDB 8.3 replica set of one, both set up from scratch, on a shared and
overloaded machine.

The schema had two namespaces, 101,000 rows, foreign keys, an enum, `numeric`, `money`, `jsonb`, arrays, a partitioned
table, a table with no key, views, a trigger, a generated column, and plain, partial and expression indexes. A writer ran
about five transactions a second. The trial took it through every verb, three migrations, five switches, drift, schema
changes and dozens of mistakes in files, commands and gateway requests.

All 622 payments that the writer saw committed were there at the end. Writes paused for 0.18 to 1.3 s. The fixes that
`check` printed were enough to go from 15 problems to none. All four keys of planted drift were listed and repaired.

## What got in the way, worst first

| Seen | Changed |
|---|---|
| After `finish`, `check` on the same file advised dropping each collection: the only live copy | The fix now says that the collection may hold live data |
| A unique index on `lower(email)` and a partial unique index were not built, and nothing said so. MongoDB took a duplicate, which blocked the rollback | `check` names each index that is not built. The limits list them |
| With the default `'INV-' \|\| nextval(…)`, the first insert after a rollback failed on a duplicate key | `check` warns of a sequence within an expression |
| A document with no parent went back into PostgreSQL past a foreign key. The audit trigger did not see writes made on MongoDB | `check` counts the rules that stay behind, and the runbook says what becomes of each |
| Renaming a mapped column halted its table with "correct the name", though the mapping is fixed at `start` | The message and the runbook say: restore the column, or abort |
| For a value that PostgreSQL refuses, `verify` said to run `repair`, and `repair` said to run `verify` | `verify` says to correct or delete it on the live side |
| `abort` claimed to remove what Tidemark made, but the copied data stays, and the next `start` replaces it | Its help and the runbook say so |
| A reporting user still read the old tables after `finish`, with no error | A step in the runbook |
| `CREATE INDEX` halted a table, and a column with a default did not; the manual implied the reverse | The runbook and the limits |
| The gateway's page showed only the built-in row store, and left out that defaults, enums and `char(n)` are not applied on MongoDB | That page |
| Nothing said how to start a replica set with access control, or that `mongosh` is a separate package | The walk-through. Its `mongosh` lines were tried only as the same commands through the driver |
| `check m.yaml` gave "unknown command"; a gateway's address in `--control` gave "404"; a JDBC URL gave `scheme is ""`; swapped URLs, and `public.accounts`, got no hint | Each message names the cause, or what would do |

## Why warnings, and not refusals

Nearly every real schema has a foreign key or a partial index, so a refusal would need a flag that everyone sets.
Building the indexes is not possible in general: MongoDB has no expression indexes, and its partial filters are a small
part of SQL. Finding a sequence's value in a text would mean inverting the default.

## Left as it is

- The mapping cannot change during a migration, so a mapped column cannot be renamed or dropped.
- A rollback does not check foreign keys.
- The gateway accepts on MongoDB some values that PostgreSQL refuses. They show as drift within seconds.
- Under that light writer, `status` said "there is no production traffic to protect".
- A wrong PostgreSQL password is reported after a line about TLS, since the driver lists every try.
