# A table's description went stale over identities, sequences and defaults

**Found by** the tester of the core (a model).

**How it showed.** Each took plain DDL, and lasted until a restart or the next revision of the plan. v0.3.0 does the same.

- A key became `GENERATED ALWAYS AS IDENTITY`. The first insert on MongoDB halted the way back with 428C9.
- An identity outside the key was dropped. The gateway acknowledged a `put`, and PostgreSQL kept that column's old value.
- An excluded column got another default. Rows that were made on MongoDB came back with the old one.
- A column got an identity, or came to own a sequence, after the cutover. After the rollback that gave out used numbers.

**Cause.** A side kept each table's description until the plan was revised. Identities and the SQL of defaults are not in the plan, so they revised nothing.
Replay's version of a table's rules covered neither identities nor owned sequences.

**Fix.** That version covers both, and replay reads a table's identities and defaults with its rules. It reads the defaults of excluded columns for each batch, since a domain's may change too.
The error 428C9 counts as a changed table, so replay and the gateway describe it anew and try again. No error tells of a dropped identity, so the gateway looks before it would pass over one.

**Tests.** `TestReplayWritesAColumnThatHasBecomeAnIdentity`, `TestGatewayGoesByAColumnsPresentIdentity`, `TestNewRowGetsThePresentDefaultOfAnExcludedColumn`, `TestSequenceThatAColumnGetsAfterTheCutoverIsMoved`.

**Failed attempt.** The version alone did not end the halt. A batch checks it last, and the server had refused the statement by then.

**Cost.** Not timed. On the way back, each batch reads `pg_depend` for each table, and takes one more round trip for each table with excluded columns.
A gateway `put`, `update` or `add` takes one more round trip on PostgreSQL if its table has a `GENERATED ALWAYS` identity outside the key.
