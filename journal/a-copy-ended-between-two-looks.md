# A copy ended between two looks at the schema

**Found by** the developers (models), when they ran again the case in which a key gets another collation during its copy. It failed in one run of several.

**How it showed.** The copy ended with 3,795 of 30,000 rows missing, and the sweep reported them as drift. No switch was possible meanwhile, so nothing was lost. With more rows than `max_mismatches`, the migration would have halted.

**Cause.** The leader starts such a copy again only if it sees the change while the copy runs, and it looks every 3 s.

**Fix.** A copy reads the catalog after its last row. It does not end while one of its tables has a change that calls for another copy.

A full look at that point was the first idea. It can fail for a reason that has nothing to do with the copy, such as a new table that cannot join, and to pass over its errors would have left the race.

**Cost.** One reading of the catalog for each copy.

**Test.** `TestCopyWhoseKeysAreSortedAnewAsItEndsStartsAgain`. Its first form made the change just after a barrier, and passed without the fix, since a barrier lasts as long as its slowest duty. It now holds the look at a new table's lock.
