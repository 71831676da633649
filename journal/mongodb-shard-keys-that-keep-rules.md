# The default shard key keeps every rule, and any other has to be accepted

One unique index used to keep a table on one shard. MongoDB needs less: it enforces a unique index that starts with the shard key, and `_id` is unique if it holds the shard key.
So the columns that the primary key shares with every unique index are a shard key that loses nothing. In a schema with tenants that is usually the tenant.
A unique index can take its fields in any order, so the shard key's go first, and a plain twin serves the queries that the source's order served.

## A shard key outside the primary key

A delete names only the primary key, so lanes cannot follow such a key, and a write does not know its document's shard.

| Way | Verdict |
|---|---|
| Let the router find the document | It searches all shards for each write by itself, and takes a change of shard key only one to a command. Not built |
| Copy under `_id`, and reshard at the end | A second copy of the table, and five minutes at least. Not built |
| Find all of a batch's documents in one query, then delete and insert those that move | Kept |

The copy needed more. A load learns that replay has written a key from a conflict on `_id`, and two shards do not conflict. Replay could put a row on one shard while a load put its old
version on another. Such a load now writes its keys' lane's cursor as its guard, so the two take turns, and it looks for its keys inside the transaction.

## Whole tables

We expected to place an empty collection at no cost. `moveCollection` took five minutes for one with no document, and `commitReshardCollection` did not shorten that. The cluster runs one at a time.
`movePrimary` would move the user's other collections too. Sharding on a constant field would leave that field at the head of every unique index for good.
So only tables of 32 GiB or more are moved, where five minutes is less than their copy takes.

## Lanes must outlive indexes

A table's shard key and lanes follow from its unique indexes, and those can be dropped in mid-migration. A key that changed lanes would miss the changes between the two cursors.
So a table that is not copied again carries a pin: what its placement was taken from.

A table that is copied again may need another shard key. Dropping its collection would show in the log as someone else's truncate, and a late drop could not be refused. The wipe renames a new
collection over the old one, naming the old one's UUID. The log knows the new one by its reserved name.
