# Noticing changes that the log does not show

`ALTER TYPE … USING`, a column added with a default, and attaching, detaching or dropping a partition all change a table's
content with no row in the log. A table's revision has to change with each. It should not change with `TRUNCATE`, a plain
new column or a new partition, since those are followed and a halt means a recopy.

Event triggers would see all of it, but only a superuser can make one. So the revision is a digest of catalog facts.

| Tried on paper | Fails because |
|---|---|
| The table's file number | `TRUNCATE` and `VACUUM FULL` change it too. |
| The `xmin` of its columns' catalog rows | An appended column has a new one. |
| The list of partitions | A new, empty partition changes it. |
| The list, less those made as partitions | One that is made, filled and dropped leaves the catalogs as they were. |

No digest of the catalogs alone passes, so a little is remembered from when the table joined.

- A rewrite is a change of both the file and the column rows. The price is a needless halt when a table gets a new column
  and is also truncated.
- Partitions that held rows are recorded, and count once they are gone. Polling could miss a short-lived one, so the log reader
  records them: before a partition's first row, the server describes the table and then the partition.
- A partition that was made as one is told from one that was attached, even in the same transaction, by whether a user column's
  catalog row still has the `xmin` and `cmin` of the system columns.
- Gaps in publication are counted, so that mending one leaves the revision where the recopy found it.

A test runs 24 sequences of DDL on PostgreSQL 15 and 18. Describing 900 tables takes five catalog queries and one of Tidemark's own
state, and 62 to 70 ms on a shared VM under heavy load.
