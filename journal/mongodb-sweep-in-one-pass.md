# MongoDB is swept in one pass where both sides order keys alike

On eight shards the sweep took about as long as the copy. It made two passes: each row of PostgreSQL was looked up in MongoDB, and then each key of MongoDB in PostgreSQL, only to find extra documents.

## What changed

- **A sweep takes no watermarks** (991cecb). It paid for them in each chunk and never used them, since a doubted key is decided by its lane.
- **Integer and UUID keys need one pass** (eb7f9a5). A chunk's bounds mean the same on both sides, so reading all documents between them also finds the extra ones.
  A comparison in MongoDB matches only its own type of value, so the first span also asks for ids of every other type. Text keys sort by PostgreSQL's collation, and keep two passes.

| 4 M rows, eight shards | Seconds from the end of the copy to `ready` | Own CPU, µs a row |
|---|---|---|
| One pass | 19.7, 17.2, 19.9 | 7.7 |
| Two passes, in turn with those | 23.5, 23.5, 23.5 | 11.8 |
| One pass, on another cluster | 13.4, 15.6, 16.1 | 6.6 |
| 45c2524, in turn with those | 21.1, 19.4, 19.5 | 7.1 |

## What was not built

| Way | Why not |
|---|---|
| Have each server hash its rows | PostgreSQL would have to compute BSON, or MongoDB undo the mapping. Either is a second mapping, and its mistakes would be trusted |
| Read each chunk back while copying it | It would miss a range that the copy skipped, which is what the sweep is for |

## The limit

The goal was to be `ready` before dsync has copied, and it is missed. Every byte crosses the tool's link four times: in and out for the copy, and in from both sides for the sweep. dsync's cross it twice.
A plain client that reads nothing from PostgreSQL inserted only 2.2 times as fast as dsync copies, so the copy alone takes at least 45% of dsync's time.
