# `check` only warned of two unsafe PostgreSQL servers

**Found by** the developers, who had listed both as known issues.

**How it showed.** Releases before 15.14, 16.10 and 17.6 can lose changes in decoding. With `max_slot_wal_keep_size` at -1, the slot fills the primary's disk while all of Tidemark is down. `start` went ahead on both.

**Cause.** Both checks were warnings.

**Fix.** `check` and `start` refuse, with the release to update to or the statement to run. A migration under way is not stopped.

**Tests.** `TestServerWithNoLimitOnASlotsLogIsRefused` and `TestReleasesThatLoseChangesInDecodingAreRefused`. The second gives the check's query each version number, since no such release is installed.

**Cost.** -1 is PostgreSQL's default, so most servers need one `ALTER SYSTEM` and a reload before `start`.
