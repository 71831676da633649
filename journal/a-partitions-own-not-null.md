# A partition's own `NOT NULL` was neither kept nor named

**Found by** the tester of PostgreSQL (a model).

**How it showed.** MongoDB took a null that one partition refuses, which blocked the rollback. `check` had named no such rule.

**Cause.** A partition's checks were listed, and its columns were not read.

**Fix.** It is listed as its checks are, as `PARTITION.COLUMN.not_null`. The validator knows no partitions, so it keeps neither.

**Cost.** A running migration that has one is asked for it before its next cutover or `finish`.

**Test.** `TestPartitionsOwnNotNullIsNamed`.
