# A `recopy` right after a restore failed, or led to a false halt

**Found by** CI, in a test that ran `recopy` a second after the restore. The false halt was found by the developer who forced that order (a model).

**How it showed.** PostgreSQL, standing by, was restored to before the migration's start. `recopy` failed with `relation "_tidemark.bookmark" does not exist`.
If the backup was from between two waves, `recopy` was taken, and the next change to a table halted the migration with "the source has lost data".

**Cause.** The leader makes the state again within about a second of such a restore, and `recopy` came first. It read the bookmark without asking whose state that was.
A missing schema is "not prepared" only in a call of one of its functions, and the bookmark is read from a relation.
An earlier wave's bookmark was read and moved as if it were this migration's, and the new state's then fell short of it.

**Fix.** Reading the bookmark first reads the fence, which names the migration.
Taking any missing relation of `_tidemark` for "not prepared" was not built: the state of an earlier format lacks some, and would seem lost.

**Test.** `TestRecopyIsTakenBeforeARestoredSourceHasItsStateAgain`. It holds the lock that making the state needs.

**Cost.** One more query for each look at the bookmark. No write waits for it.
