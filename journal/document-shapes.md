# Documents in the shape that their users expect

## The problem

The default mapping is exact, and strange to someone who knows MongoDB. On a real payments schema 72 of a payment's 89 fields were nulls. `find({merchant_id})` found nothing,
since key columns live only in `_id`. Mongoose's `__v` was refused. Each remedy had to come back exactly, or have its loss named in the file.
The options below were weighed by reasoning. Only the chosen ones were built.

## `omit_nulls`

A missing field already stood for its column's constant default.

- **Write the null out wherever there is a default.** Tidemark's own documents would be right. But an application that has been told that a null is a missing field uses `$unset`, and would get the default back.
- **Give a nullable column no default in documents.** Chosen. A `NOT NULL` column keeps its default, since nothing else could be meant.

Three later changes still set the two meanings against each other.

| Change | What would go wrong | What happens |
|---|---|---|
| A column with a default is added while the source is live | The edit fills each document that lacks the field, also one that replay has just written with a null | That column's nulls are written out, until the table is copied again |
| A nullable one is added while the target is live | Old documents mean the default by a missing field, and new ones mean null | The table halts. `NOT NULL`, or adding the column before its default, is the way on |
| `DROP NOT NULL` from a column with a default, while the target is live | The same | The same halt |

For the first, the sweep that follows an edit would have mended the wrong values. That would make the proof a part of the copy, so we did not lean on it.
For the second, we could fill the old documents and then switch the meaning. But an insert that races with the filling reads first as the default and then as null, and only a validator
that refused the running application's inserts could stop that. The halt costs an operator one step. The built-in document store needs none: only the gateway writes there, and it writes such a null out.

`BenchmarkSparseRow` has 89 text columns with names of 16 bytes, and 17 values of 12 bytes. Three runs on two busy cores:

| | Document | There and back, µs |
|---|---|---|
| Default | 1,883 B | 7.5, 6.2, 7.1 |
| `omit_nulls` | 587 B | 7.0, 6.4, 7.7 |

The codec's time is the same within the noise. What the smaller documents gain in a copy was not measured.

## `key_fields`

The plain field repeats the value in `_id`. A document where it is missing or differs fits no row, so the proof finds what a query would miss, and `repair` mends it.
Plain indexes go on the plain fields. Unique ones stay on `_id`, and get a plain twin: they must start with the shard key, and must still hold once `finish` has removed the validator.

Our first version moved every index that does not tell microseconds apart. The shard key's prefix of a unique index was built by the same call, and a sharded MongoDB refused that index.
Sharding on the plain fields would let a router send such a query to one shard. But each of Tidemark's writes names only `_id`, and would then go to all. So the shard key stays in `_id`.

## `as: document`

PostgreSQL's `json` keeps its text, and nested BSON cannot.

- **Normalise as the source is read.** The rest could go on comparing bytes. But it needs a hook in each source's scan, log and lookup, and `kept` would no longer hold what the source had.
- **Compare modulo the loss.** Chosen. Rows keep the source's text. Only rows that differ in bytes, of a table with such a column, are normalised and compared again. A row that nobody writes on the target keeps its text through a rollback.

The cost is that such a column is never hashed, and that the row store's stored sums cannot prove its table. A value that `jsonb` cannot hold, such as one with `\u0000`, is kept as its text, so that no row is refused.

## `ignore_fields` and `"*"`

Ignored fields take the path that the fields of dropped columns already had. They are refused within embedded rows, since the gateway writes a family anew from its rows, and would drop them.

The file is mapped again at each look at the catalog. So a rule of `"*"` could catch a column that is renamed to its name, and change the meaning of stored documents one look later.
A column or a table that was planned without such a setting therefore stays without it. Exclusions are the exception, as they are in a table's own rule.
