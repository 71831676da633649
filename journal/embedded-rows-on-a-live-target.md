# Embedded rows on a live target

Once MongoDB is live, an application changes children with array operators. They have to come back as rows, keep their rules, and still be rows to the gateway.

## The way back compares arrays with rows

An event names positions, not children: a pipeline that removes one element is logged as edits of the later ones and a truncation. The log's reader already turns that into a whole column.
So replay reads the stored family, and writes the difference. That needs no pre-images and keeps no state. It costs a read of the family for each batch that touches it.

Only this design was built. Turning events into statements would need the array as it was before each event, since a position says nothing without it.

**A new child is a plain `INSERT`.** Replay's usual upsert takes a child from a parent that still has it. With the upsert put back, a test that pushes item 1 onto a second bill found the row moved, with the first bill's levy under it.
An insert collides instead, and the lanes already know what to do then: they meet and commit together. Within that batch, a child that leaves one family and joins another is one `UPDATE`.
If both documents really hold the child, the second goes on record until one lets go.

The first version drained a backlog at 2,500 changes a second, against 19,500 for the same tables unembedded (`realdb families-back --scale 0.05`, one run, three busy cores).

## The validator keeps the children's rules

A unique multikey index does not compare the elements of one document, and on a sharded collection it cannot compare documents either. So the validator counts: a list of keys against its `$setUnion`.

Checks, unfit values and the conditions of partial indexes were already filters for a whole document. `$elemMatch` would apply them to an element, but it takes no `$expr`, which most of them have.
The choices were to give up a child's checks, to write each rule a second time, or to translate filters into expressions. The translation has 90 lines, and serves all three kinds.
It has to restore what a filter does unasked: it orders only values of one type, and never NaN.

Below the first level, a key that lacks the link is gathered from the whole document with `$reduce`, which copies the list at each step. Its cost for large families was not measured.

## The gateway takes families apart

A child's op could become an update of its root. That fails on a deferred foreign key, under which a child may come before its parent, or outlive its parent's deletion and insertion.
So a group of transactions turns the documents into rows, runs its ops on those with the code that it has for any table, and puts the touched families together again.

PostgreSQL judges a unique rule at each statement, and the validator sees only documents. Two updates that trade a value would pass as one document, and fail on PostgreSQL.
So a family is written before each change to a row that exists. Inserts alone cannot hide a breach, and share one write. The cost is that n updates in one family write it n times.

The same random transactions go to both sides, over so few keys that most collide. 1,500 of them got the same answers. Without the lock on a child's key, two gateways inserted one child under two parents at the first try.

## What `init` proposes

Every `NOT NULL` foreign key could be an embedding, and most should not be: an order refers to its currency and its client. `init` leaves out a key with over 50 rows or 64 KiB for each parent.
It then wants one sign that the rows are parts: a cascade, the link in the primary key, or no table that refers to them. Each proposal is tried on the real mapping, beside the earlier ones. The limits are guesses.

## Tests

The random histories are compared through the drivers' own structs. To see that this adds something, the codec was made to swap two fields of an element, both ways. The proof passed, the cutover went through, and the comparison failed.

The drill moves coins between purses through the gateways. On two shards it made no switch on the three cores that it had. It did not keep up there without the coins either, so the test runs on a replica set.
It found no wrong answer. In each of five runs, the cutover that followed a killed worker's return was given up, since some keys were still in doubt. The one run without coins did not meet that. [It has since been mended](embedding.md#what-reading-ahead-broke).
