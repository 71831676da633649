# The gateway refused ranges that a live PostgreSQL takes

**Found by** the tester of the gateway's values (a model).

**How it showed.** With PostgreSQL live, a `tstzrange` in RFC 3339 and `[2027-01-01,2027-01-03]` were `invalid`. The last release passed them on, and PostgreSQL stored them in its own words.

**Cause.** To give one answer on both sides, [a fix](what-only-postgresql-does.md) held every range to its printed form, whichever side was live.

**Undone** for a value while PostgreSQL is live, which judges it as it does a length. MongoDB still refuses it, since it would block the rollback. So does either side for a key, which would name two rows.

**Test.** `TestLivePostgresRewordsARangeForTheGateway`.

**Still open.** Such a range gets another answer after the cutover. That test expects it. One answer needs the gateway to read every form that PostgreSQL does, which was not tried.
