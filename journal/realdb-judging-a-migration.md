# Judging a migration between real databases

## Problem

The connectors had been tested one at a time, and the core against simulated sides. `test/realdb` runs the real
binary between real servers. It needs a judge that knows every type and owes nothing to Tidemark's mapping or proof.

## Options

1. **Ask `verify`.** It shares the codec with the copy, so it shares its mistakes.
2. **Write the expected document for each row.** That is a second mapping. It is used only where the exact BSON matters.
3. **Cut over, roll back, and compare PostgreSQL with itself.** This proves nothing: the source still holds its old rows.
4. **Rebuild the source from the documents.** After the cutover the application deletes every document, the test waits
   until the source is empty, and the application inserts the same bytes again. After the rollback every row must print,
   in PostgreSQL's own text, as it did before. Chosen. One test changes a document to show that this judge can fail.

A property test cannot afford two switches for each draw. So it joins two migrations: one replays a row to its target,
and the other, already cut over, replays that document to its source. A hundred draws of 66 columns took 21 s.

## Public samples

Pagila (devrimgunduz/pagila at e0e35a6; 15 tables, 49,617 rows) and Chinook 1.4.5 (11 tables, 12,317 rows) are not in the
repository. With their files in a directory, `go test ./test/realdb -run 'Pagila|Chinook' -samples DIR` loads each twice.
One copy migrates, is rebuilt from its documents, takes writes on MongoDB, rolls back and aborts. The other gets the same writes
as SQL. The two `pg_dump` outputs, with schema, grants and sequences, have the same lines. Both passed with the default
file, and neither showed a bug: Pagila's partitions, domain, enum, `tsvector`, triggers and `SECURITY DEFINER` function needed nothing.

## What the other tests found

No value was changed by any type, on PostgreSQL 15 or 18. Every bug was where two parts meet.

| Seen | Cause | Fix |
|---|---|---|
| Copying a busy table again had not begun after a minute | MongoDB's wipe deletes 1,000 documents in a transaction, and lost every conflict with replay | Replay passes over a table until its wipe is done. The copy that follows has those rows |
| After a rollback, documents had stale generated columns, which a sweep reported as drift | PostgreSQL recomputes them during replay, which the log leaves out as Tidemark's own write | A rollback queues a repairing sweep of the tables that have such columns |
| A table truncated five times a second held every table's lag at 61 s and rising | The reader dropped what it had read before each truncation, and met the next one as soon as it started again | It applies those changes first |
| A document without a generated `NOT NULL` column blocked the rollback | The mapping asked for a value that replay never writes | Such a column may be absent |
| With 201 rows swapping values under a deferrable unique constraint, one run in three was not ready after 180 s | A batch can end inside a transaction, where the constraint need not hold. Each rejected row then made its partner collide | The target gets a plain index, and `check` warns. MongoDB could not defer the check for the application either. PostgreSQL still rejects a duplicate by key |
| After `recopy` of a collection that was dropped and made again, the next update halted everything | The new collection had no post-images | `recopy` prepares the target again first |
| For 3 s after DDL, `wait` said ready and `cutover` refused with no way on | Only a timer acted on the change | A switch acts on it first |
| `verify` gave no cause for a row that PostgreSQL rejected | A second verdict on the key replaced the first | The cause is kept until the key is equal |
| A prepared transaction stopped a cutover with "context deadline exceeded" | The last try's error hid the one before | The earlier error is kept |
| `recopy` failed just after a promotion | A pooled connection to the old primary | The schema is read again |

The tests of the first two fail when their fix is taken out. Reading the code showed one more: a new table that could not join, because its collection held somebody's documents, would
have held up every other change of schema. New tables now join in a step of their own.

## A wrong guess

At first the tests shared one MongoDB server, and switches ran out of time for half a minute on end. It looked like
a stall behind large transactions. It was the scheduler: Linux shares processors by session, each Tidemark node has its own,
and all the test's databases had one between them. Each server now has a session, and each test its own servers.

## Known limits

- A document that breaks a foreign key reaches PostgreSQL unnoticed, since replay does not check them.
- Adding a column with a default copies the table again. Adding an index halts it until `recopy`.

## A wrong total that was not in the data

On a sharded cluster the application's sum of all balances was sometimes wrong. MongoDB does that by itself: see [mongodb-snapshot-reads.md](mongodb-snapshot-reads.md).

## The balancer, and TLS

The balancer leaves a few megabytes alone, so its test gives it a reason: half of each collection is confined to one shard's zone during the copy, and to the other's
after the cutover. It moved three chunks of each under transfers. That test, and the one of a target that requires TLS, found nothing to fix.
