# Default privileges opened Tidemark's own tables

**Found by** the tester of access (a model).

**How it showed.** Under the usual `ALTER DEFAULT PRIVILEGES`, an analyst read a card number in `_tidemark.doubts`, and the fenced application deleted the record of an orphan, over which a rollback then opened.

**Cause.** `admit_dumps` looked only at the grants that it makes itself.

**Fix.** It first revokes every other right on the schema and on its tables, views and sequences. It runs in the transaction that makes or upgrades them, and at each move of the fence.

**What is left.** A member of `pg_write_all_data` needs no grant, here as on any table.

**Cost.** One more query of the catalogs in each move.

**Test.** `TestDefaultPrivilegesOpenNothingOfTheState`.
