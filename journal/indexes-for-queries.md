# Most of a schema's indexes were never built

**Problem.** A trial (by a model) with Medusa's schema found 322 of its 397 plain indexes missing on the target, most for `WHERE deleted_at IS NULL`. Only B-trees of whole columns and all rows were built.
The one notice was a warning in `check`, and the cutover went ahead. A later unique index then had a table copied again, which dropped a hand-made index and put the table on one shard.

## Partial or whole

Mongoose 9.15 asked MongoDB 8.3 to explain each query, on 85,806 documents.

| The index's filter | Query | Documents read |
|---|---|---|
| No index | `{order_id, deleted_at: null}` | 85,806 |
| `{deleted_at: {$eq: null}}` | The same | 3 |
| The same | `{order_id}` | 85,806, and PostgreSQL would scan too |
| `{order_id: {$type: [every type but null]}}`, which is how a unique index spells `IS NOT NULL` | `{mail, order_id: {$ne: null}}` | 85,806 |

The first plan was to reuse the unique indexes' translation as it is. The last row rules that out: a filter can be exact and serve no query. `<>` becomes two ranges and a time becomes two fields, with the same trouble.
Building every index whole always serves, but turns a queue's tiny index on `state = 'due'` into one on every row. So the filter keeps the conjuncts that a query spells alike, and drops the others. A wider filter is never wrong for an index that is no rule.
PyMongo was not tried. It sends the same BSON null, as does the test's Go driver.

An index that stands in for a rule stays whole, as released plans have it. A filter there would have changed its form under an old name.

## Which losses block

| Option | Verdict |
|---|---|
| Every index with no counterpart | Real schemas have many that nothing uses, and a long list gets accepted unread |
| Those with a search in the statistics | Chosen. At first only the primary's were read, which missed a standby's reports |
| Also at later cutovers | No. The application has run on the target by then, and an upgrade must not hold up a migration that has |

A declared index counts for any lost one that reads one of its columns. The file has no way to name the pair, and nobody can tell whether `[mail]` does the work of `lower(mail)`.

## A table that would lose its shards

A new unique index that no shard key can keep used to have the table copied to one shard. It now stays in the plan under the old shard key, where it is a lost rule like any other, and blocks the cutover.
A plain `recopy` was first meant as the way to ask. But that is also the way on from every halt, and a rewrite copies a table with nobody asking. So all of those keep the key, and only `recopy --unshard` gives it up.

## The rollback

After an upgrade the description has indexes that the plan lacks, and the leader follows them as it does a `CREATE INDEX`. I guessed that this would block a rollback without the target, since a switch refuses a table that differs from its plan,
and built an exception for plain indexes. Its test passed without it: that rollback makes no such check, and an ordinary one follows the change first and waits for no build. The exception went, and the test now rolls back while the builds are held.
An index that the operator had made under the source's name, as the old warning advised, would have stopped the builds with a conflict of names. It now stands in, if it has the same fields.

Medusa's schema was not migrated again, so the count that it now gets is not measured.

## A second trial

Another tester (a model) migrated three tables with some 50 indexes, one of them embedded and one partitioned, and upgraded a migration of v0.6.0.

| What happened | Now |
|---|---|
| `(id) WHERE state = 'due'` got no index and no warning, since an index on `_id` alone is skipped. The query read all 2,000 documents | The tested fields lead, and `_id` follows. An absent field after `_id` would also allow a filter, but would serve only a query that sorts |
| An operator's `{who, what}` had the name of `(who, lower(what))`. After the upgrade none of that table's builds succeeded, and after a rollback the table halted. With a new copy the index was dropped instead | A revision lists such an index as foreign, and the planned one takes the next name. Only a revision can tell: later, it looks like one that a restore has brought back |
| An embedded table's index on two arrays was left out unnamed | It is named as any other is |
