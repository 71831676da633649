# A database's first large object went unseen for a minute

**Found by** a lead from the tester of the core (a model), and then shown on PostgreSQL.

**How it showed.** A column of type `oid` is listed as a loss once the database has a large object. After the first was made, the table was still described without it.

**Cause.** Descriptions are kept for a minute unless the catalogs' version changes, and that left large objects out.

**Fix.** The version says whether there is any.

**Test.** `TestFirstLargeObjectIsSeenAtOnce`.

**Cost.** One more probe in the query for the version.
