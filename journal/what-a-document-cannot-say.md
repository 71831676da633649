# Two wrong values that no check can tell from right ones

Found by the review of the manual's limits (a model). Each has two histories that leave Tidemark the same evidence, and need different answers.

| Case | The two histories | What would close it, and why it was not done | Test, expected to fail |
|---|---|---|---|
| A date is set to the millisecond that its companion names, and keeps the old microseconds | That `$set`, and no write at all. The document keeps its bytes, so no validator runs and nothing is logged | Only a form with no companion, which `as: micros` is. Changing the default form would break every query on stored dates | `TestDateThatIsSetToItsOwnMillisecondLosesItsMicroseconds` |
| `$inc` of a column that was added after the cutover, in a document that was inserted without it | `$inc` by 1, and `$set` to 1. The validator and the log see the same document | Requiring the field refuses every insert of the running application. Requiring a mark beside it, which only the filling sets, refuses every insert that has the field | `TestIncrementCountsOnTheDefaultOfAColumnAddedAfterTheCutover` |

An update that set another field beside such a date was run too. Its entry in the oplog named only that field, like the entry of one that left the date alone.

Once a table with exclusions has left the plan, only the file's columns are known of it. A new table then needs only those to lose them.

A fourth case was tried, and loses nothing. A widening after a cutover is followed whatever its `USING` did, and a new column beside it gets the value that most rows have.
The sweep then reports each row that differs, which blocks the rollback, and `repair` keeps the rows that it overwrites: `TestConversionBesideAWideningIsReportedAndKept`.
So it is for the rows of an attached partition: `TestRowsOfAPartitionAttachedAfterTheCutoverAreReportedAndKept`.

A generated column also stays stale after a driver's write while MongoDB is live, as `TestGeneratedColumnFollowsADriversWrite` shows, which is expected to fail.
Only PostgreSQL can compute it, and it hears of the write after the reply. A refusal was [built and undone](what-only-postgresql-does.md).
