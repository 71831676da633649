# An abort dropped the last copy of a row

**The problem.** To keep the application from reading an aborted copy, `abort` had begun to drop it, once the rows that were known to differ had been kept.
A row that PostgreSQL had lost since the last sweep was not known to differ, and was then nowhere. Before that change the next `start` of the table had dropped the copy, with the same loss.

Three things are wanted of an abort. It frees the source at once, it destroys no last copy, and it leaves nothing that the application can read. For a large copy we found no way to have all three.

| Option | Outcome |
|---|---|
| Go by the latest sweep, or by one that the operator has just run | A row can be lost after any sweep. Only a comparison that begins after the request covers what the operator had when they asked |
| Compare the whole copy first, as `leave` does | Hours at the design size, with the slot held and the source read once more. An abort is often given because the source is in trouble |
| Free the source, and compare afterwards | Without replay every later write is a difference. At 80,000 writes a second, rows of 300 B fill the 512 MiB of kept rows in well under a minute |
| Refuse a large copy until the operator chooses | The emergency's command would fail at its first try, and so would every script for v0.6.0 |
| Keep the copy where no user can read it | MongoDB cannot deny a right, and `readWrite` covers every name that a client may give a collection. A sharded collection would have to be copied to reach another database, which also needs new rights |
| Keep the stand-in roles while the copy stays | That fence had no owner, and [six bugs came of it](a-view-in-an-aborted-copys-place.md) |
| **Compare a copy of up to 64 MiB and drop it. Keep any other until the operator drops it** | Chosen. A loss is worse than a leak to users who would have had those rows at the cutover |

The comparison is the one that `recopy` makes, by rows, and outside the throttle, whose floor or cap could stretch it to minutes. It has 30 s. A table that has halted or changed cannot be compared, and the copy then stays too.
The bound is in bytes and not in seconds, so that one migration gets one outcome however busy the machine is.

The next `start` no longer drops a kept copy, and an abort drops only the collections whose UUIDs it has noted itself. `check` names each one that is left.

**Cost.** A second try at a large migration needs the disk for two copies, or a drop by hand. A user with rights to the whole database can read a kept copy, which is now the ordinary outcome for a large one.
That leak ends only when users hold [a role that names the migrated collections](a-gate-inside-the-users-own-role.md) in place of the database.

**Tests.** `TestAbortKeepsARowThatTheSourceLostUnnoticed` and `TestCopyThatIsTooLargeToCompareOutlastsAbortsAndStarts`.
