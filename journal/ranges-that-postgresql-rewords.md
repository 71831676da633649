# The gateway refused ranges that a live PostgreSQL takes

**Found by** the tester of the gateway's values (a model).

**How it showed.** With PostgreSQL live, a `tstzrange` in RFC 3339 and `[2027-01-01,2027-01-03]` were `invalid`. The last release passed them on, and PostgreSQL stored them in its own words.

**Cause.** To give one answer on both sides, [a fix](what-only-postgresql-does.md) held every range to its printed form, whichever side was live.

**Undone** for a value while PostgreSQL is live, which judges it as it does a length. MongoDB still refuses it, since it would block the rollback. So does either side for a key, which would name two rows.

**Test.** `TestLivePostgresRewordsARangeForTheGateway`.

**Reworded since.** Such a range still got another answer after the cutover. The gateway now reads the common forms, and gives MongoDB the words that PostgreSQL would store:
any brackets, plain numbers, ISO dates, and ISO times, with a zone for a `tstzrange`. The result still has to pass as printed, so a form that it does not read is refused as before.
`TestGatewayRefusesARangeThatCannotComeBack` used to demand a refusal of whatever PostgreSQL rewords. It now demands PostgreSQL's own words, and allows a refusal only for the rare forms. This costs one more pattern for each range that is written.

**Still open.** A rarer form, such as `Jan 1 2027`, or a reworded range with `infinity` or BC, gets another answer after the cutover. `TestLivePostgresRewordsARangeForTheGateway` expects that.
Some forms, such as `today` or a time with no zone, depend on PostgreSQL's session, and no reading in the gateway can match them.
