# The gateway judged a replaced table by its predecessor

**Found by** a tester of the fix for [reads beside a rewrite](a-read-that-waited-for-a-rewrite.md) (a model).

**How it showed.** With PostgreSQL live, a copy took a table's name, and the table halted. Tidemark's user was no member of the application's role.
If the old table was dropped, the gateway answered `forbidden` for good. If it was kept, the gateway went on reading and writing the new one after the application's rights had been revoked.
If the new one was partitioned, a `get` beside `ATTACH PARTITION` found no row. A gateway that had restarted locked other stripes than one that had not, which allowed write skew.

**Cause.** Statements name their table, while rights, stripes and the table's kind came from an OID that was looked up once. In v0.3.0 a replaced table brought a new plan, and with it a new look.
Since [such a table halts](table-made-again-halts.md), nothing did, so all but the miss came with that fix.

**Fix.** After the fence has admitted it, each transaction asks whether its OIDs still have their names. If not, its tables are described anew and it runs again. One that writes asks again at its end, when it holds the tables' locks.

**A transaction that waited** for the table's lock with a `get` and a write was still told `forbidden`, as the tester of that fix (a model) found. It asked for its rights to the dropped OID between the two checks.
Any transaction that is forbidden now runs once more, and that try finds the replacement. A third check would have cost every write a statement, and left a gap. `TestTransactionThatWaitsForAReplacementIsNotJudgedByTheDroppedTable` shows it. A write that really is forbidden takes two tries.

**Not chosen.** Looking up rights by name would have cost nothing, and left the table's kind stale. A check ahead of the fence's would hide from a late gateway that the side is closed.

**Tests.** `TestTableThatIsReplacedIsServedByItsOwnGrants`, `TestTableThatIsReplacedIsNotServedByItsPredecessorsGrants`, `TestWriteThatWaitsForAReplacementIsJudgedByTheNewTable` and `TestTableThatIsReplacedByAPartitionedOneIsReadAsSuch`.

**Cost.** One more statement in each of the gateway's transactions on PostgreSQL, and two in one that writes, in the same round trip. A lone `get` that waits while its table is replaced is judged by the grants that held when it began.
