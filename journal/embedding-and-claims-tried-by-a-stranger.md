# Embedding and claims, tried by someone who wrote neither

Both were driven through the commands, the gateway and plain drivers, on PostgreSQL and two one-member shards, all on two cores.
A separate program took the documents apart and compared every value with PostgreSQL's. Most trials ran once.

## What held

| Trial | Result |
|---|---|
| The public schema pagila, from `init`'s three proposals and four more embeddings, with `omit_nulls`, `key_fields` and `ignore_fields`. SQL, the gateway and a driver moved children and changed parents' keys. A worker, the control node, a gateway and a shard were killed on the way out, and again on the way back | 51,908 rows were equal after the rollback. Of 3,918 answers from the gateway, no read contradicted an acknowledged write |
| 37 odd array writes to a family of four tables' depth | The validator refused 16, and the other 21 came back exactly |
| A child under two parents; a family of 19 MB | Each was named by its root's key, and cleared by itself once mended |
| Changes to a child's columns and identity, `TRUNCATE`, and foreign writes on each side with `repair` | As the manual says |
| Five writers took unique values as locks, through the gateway and a driver, in one run across a chunk's move and a shard's restart, and in another across two rollbacks and two cutovers | No two of 407 holds overlapped, and `get` by rule always named the holder |
| A deleted claim, a wrong one, a dropped collection of them, and changes to a claimed table | `verify` named them, `finish` refused, and `repair` or the fill mended them |
| A rollback without a dead shard, with children moving and values changing hands | The source's families were whole. After a second cutover, the claims named the source's rows |

## What did not

| Find | Outcome |
|---|---|
| A partitioned child passed `check` with a full identity on its partitions alone. The log goes by the partitioned table's, so each update had the root copied again | `check` asks for both |
| A decimal of over 34 digits with a zero after its point did not block the cutover under claims, as it does under an index. The gateway then took a duplicate | The search for such values covers claims |
| `set-aside` put the source's row back with a receipt and no claim, so its value was taken twice | It takes the claims |
| A family that lacked an index drew 14 false problems about foreign keys to tables that "would stay" | A child answers for its root's problem |
| `sample` said that an embedded table was not in the migration | It shows the root |
| Just after `dismiss`, `wait` said that the migration would never be ready, while the target was rejoining | `status` says `rejoining`, and `wait` goes on |
| `stranded --apply` refused a transaction that handed a unique value to a new row, since it inserts first. So it made none of 40 | It also tries deleting first |
| For a few seconds after a collection of claims is dropped, `get` by its rule finds no row | [Writers and readers need a voucher](claims.md#a-collection-of-claims-that-is-dropped) |
| For a partitioned child with no index on its link, `check` describes the fix and prints no statement | Left. A statement for every partition would double the index in those that have one, as six of pagila's seven do |

The two duplicates have one cause. A unique index guards every path to a collection, and claims guard only the paths that know of them.

## Wrong guesses

- That a chunk's move, or an update by pipeline, would put the time in the blank timestamp. Neither does.
- That a column added to a live target would leave old documents invalid, and so unguarded by their receipts. None became invalid.
- That ten rollbacks in a row were given up because of claims. The table had 13 collections of them, and the two cores were full. With the writers stopped the pause was 1.1 s, and with two rules under writers it was under 2 s. That table was not tried on a larger machine.

A second run of pagila ended with equal rows, but both of its cutovers were given up at the seal, with a lag of 2 s. With about a quarter of the traffic, the same migration went there and back.
No election within a shard was tried, and no PostgreSQL standby.
