# What the merge got wrong in PostgreSQL and in the rollback without a target

The set-aside work was older than v0.6.0's fixes, so each of its statements was held against them. Every find below had a failing test first.

## Bare operators and casts

With a user's operator ahead of the server's, a read of families failed, and a get by a rule returned a row that did not have the value. A cast from `int` to `text` changed a hashed scan.

The first plan was to look up the schema of each type's operators, as keys do. The tests for `citext` and `ltree` showed that to be needless: a link is an integer, a UUID or text, and a target keeps no rule on such a type. These statements now name `pg_catalog`'s operators.

## Prepared statements beside an owner's function

Replay prepares its statements once a batch has 32. A function that is confined to its owner's rights may still run `DEALLOCATE` and `PREPARE`. In the test it put its own statement under replay's name, and that ran with Tidemark's rights.

| Option | Outcome |
|---|---|
| Names that cannot be guessed | Not built. `pg_prepared_statements` lists them |
| `DEALLOCATE ALL` after each confined statement | Not built. It would also drop what the driver has prepared and still counts on |
| **A session that has run a confined statement prepares no more** | Chosen. Such a migration plans each statement, as v0.6.0 did |

## A miss that nobody audited

A seal is refused while replay has noted a row that it did not find, until that table's index is audited. The chore that audits needs both sides open. With MongoDB dead and the control nodes restarted, the rollback without the target was therefore refused for good. It now audits by itself, before its attempt and after the cut.

## A closed source may hold half a transfer

MongoDB, one shard, or a worker with them, was killed nine times under about 500 transfers a second. Three times the closed source's books did not balance 3 s later, since its lanes commit apart.
`rollback --without-target` applies the spool up to the cut first. It took 2.1 to 3.6 s, and the books then balanced all nine times. It stranded 140 to 290 acknowledged transfers, the oldest from 0.48 s before the kill, and `stranded --apply` made every one.
