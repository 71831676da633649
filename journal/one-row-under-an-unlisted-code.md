# One row, refused under an unlisted code, stopped all replay

**Found by** the trial of public bug reports (a model).

**How it showed.** A row that a text or geo index of MongoDB refuses, two keys that PostgreSQL rounds to one, or bad `hstore` text on PostgreSQL 15. No key was named, and mending the row did not help, since the bad version was still in the batch.

**Cause.** Each connector had a closed list of the codes that blame a row.

**Fix.** The lists are turned round. In replay on PostgreSQL, any error blames a row unless it passes or is about the table's setup. On MongoDB any numbered assertion of a write does, unless it is one of the few about the server.
MongoDB's named codes, below 10,000, keep their list: most of them pass. A row that is blamed wrongly is tried again within seconds.

The gateway keeps PostgreSQL's closed list, since it must not call an odd error of a `COMMIT` a refusal. A missing schema now counts as lost state only if it is Tidemark's.

**Tests.** `TestRowThatAnIndexOfTheTargetRefusesIsNamed` and `TestRowThatPostgresRefusesUnderAnOddCodeIsNamed`.

**Cost.** None.
