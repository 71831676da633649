# Repair scrubs only the keys that it mends

## The problem

A key may differ because the live side's bytes are damaged. `repair` would then write the damage over the only good copy. To rule that out it scrubbed
all of a live built-in engine first, so mending one key cost a read of everything, at the throttle's pace.

## Options

| Option | Verdict |
|---|---|
| Trust the regular scrub | A pass takes four minutes, and a sweep is often ahead of it. The end-to-end test of this guard relies on just that |
| Skip the scrub for keys with a foreign write on record | The write explains why the standby differs, and says nothing of the live side |
| Scrub the tables that have drift | One table may be most of the data |
| **Scrub the keys** | Chosen |

The row store keeps a sum beside each row, so a changed, added or removed row shows at its own key. Its scrub already resumes from a key: the connector starts
a step of 16 KiB at each key that the last step did not reach. Many keys close together thus cost no more than their range, and the engine needed no change.

The document store keeps a checksum with each document, which finds one that was changed or added. A removed one shows only in the collection's sum.
So a key without a document still has that collection read whole on its shard. Sums for ranges of keys would end that, at a cost to every write and with a new stored format.

The conformance suite checks three keys of a 2 MB table, and demands that no node reads a twentieth of that.

## What is given up

Damage elsewhere on the live side no longer stops a repair that would not have copied it. A document that has gone back to an older version, along with its checksum,
shows only in the collection's sum, and so stops a repair only once the regular scrub has come by.

On PostgreSQL `repair` still audits the key index of each table that has drift. A row that the index hides looks like a key to delete, and only the table's pages can show otherwise.
