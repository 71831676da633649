# The orphans that blocked a rollback could not be listed

**Found by** a tester of the operator's tools (a model).

**How it showed.** 300 documents referred to accounts that did not exist. The rollback was refused and named ten, with no total. `verify` exited 0, since the sides were equal, and `set-aside` refused the keys and pointed to `verify`.

**Fix.** `verify` lists every orphan of every foreign key, and exits 1. `set-aside` takes their keys, and leaves nothing in their place, since the source's row is the orphan itself. It refuses for a table with excluded columns, whose only copy would go.
The keys are read as a scan reads them. PostgreSQL's own JSON, which the blocker uses, spells a time or a `bytea` otherwise than `set-aside` takes it.

**Not chosen.** Recording them as drift: `repair` would find them equal and clear them. Counting them for the blocker: that query also runs in a rollback's pause.

**Cost.** A page of about 4 MiB costs one search for all of them. Like the blocker, the list leaves out a row for its first 2 s, in which the application may yet write its parent.

**Test.** `TestEveryOrphanIsListedAndCanBeSetAside`.
