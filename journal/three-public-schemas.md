# What three public schemas showed of check and its advice

Each schema was loaded into PostgreSQL 18 and given up to 20 generated rows a table. Then `check` was run, and every statement that it printed was run as printed, until it passed.
The migration went to a MongoDB of two shards. After the cutover the application deleted every document and wrote it again, so the rollback had to rebuild each table from the documents alone, and the rows had to be the same.
The schemas were fetched for the trial and are not in this repository. GitLab's, Discourse's and Sourcegraph's were not tried.

| Schema | Tables | Rows | Unique indexes besides keys | Of those, partial or on expressions | Statements run | Rules lost | There and back |
|---|---|---|---|---|---|---|---|
| Synapse, full schema 72 (Element) | 138 | 2,667 | 105 | 2 | 110 | 0 | Equal |
| Coder, `c9a1e2bcee` (Coder Technologies) | 117 | 1,701 | 73 | 22 | 23 | 11 | Equal |
| MusicBrainz, `11cd769a59` (MetaBrainz Foundation) | 371 | 5,967 | 227 | 21 | 5 | 8 | Equal |

## Findings

- **Most tables without a primary key have a unique index that can serve.** 79 of Synapse's 110 did. The earlier advice added a column to each, which rewrites the table. Now it is `REPLICA IDENTITY USING INDEX`.
  Two of MusicBrainz's are partitioned, where the earlier statement failed: a primary key there must hold the partition's columns.
- **A refused table made other problems appear.** A table with no key is left out of the plan, so each of its foreign keys seemed to cross the migration's edge, and `check` advised adding tables that the file already asked for.
  Those are now held back until the table's own problem is mended.
- **`lower(…)` is nearly all that is lost.** It is in all 11 of Coder's lost rules. Every plain partial index was kept, among them `((1)) WHERE is_default AND NOT deleted` and `(email) WHERE NOT deleted AND email <> ''`.
- **The `accept_lost` line can need a second round,** because the rules of a refused table show only once it is mended. This was left as it is.
