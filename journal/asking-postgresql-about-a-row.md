# Asking PostgreSQL about a row

**The problem.** After a cutover the gateway took values that only PostgreSQL can judge: a composite with a space in it, a character that LATIN1 lacks, 4,000 random characters in an indexed column, an embedding with more digits than a `real` has.
Each was acknowledged, and then blocked the rollback. A generated column got whatever a `put` gave. Each earlier fix had taught the gateway one more type, which has no end.

**Options.**

| Option | Outcome |
|---|---|
| Insert into a lasting `LIKE … INCLUDING ALL` table, and roll back | Not built. That table depends on the application's types and functions, so a `DROP TYPE` would fail on an object of Tidemark's, and it would need every change of schema too |
| Make such a table in each trial | Not built. Each write would leave dead rows in the catalogs, and `NOT NULL` refuses the part of a row that an `update` has |
| Insert into the real table, and roll back | Not built. It meets replay's locks, and unique values that are out of date |
| `SELECT` the values, cast to their columns' types, with the generated expressions on top | Chosen. It makes nothing, and takes part of a row |

An index's limit applies after compression, which no cast shows. So the entry's expressions are first measured by a `SELECT`, and only an entry of over 2,000 bytes is put in a table and an index of its own, in a transaction that is rolled back.
A large `jsonb` document with an index on one short field thus makes no table.

**Two places ask.** What an op gives is tried before the target is called, in a queue of its own, so a PostgreSQL that hangs holds up no other transaction.
What an `update` or an `add` leaves is known only within MongoDB's transaction. To refuse it, ask, and send it again would never end on a hot row. So the group is run in memory, asks about all its rows at once, and is run again with the answers.

[An earlier attempt](a-put-erased-a-generated-value.md) was undone because a standby that hangs would hold up each batch. Now one question waits 1.5 s, and the rest fail at once until a ping is answered.
A value that cannot be judged is then `unavailable`. A generated column is not: every migration has accepted those as the application's duty, and to refuse would stop most writes of such a table whenever the standby is down.

**Vectors are read in Go**, since a plain driver writes them too and nobody can ask on its behalf. A document's text reads as pgvector would print it.
My first guess was that Go's shortest digits are PostgreSQL's. They are not. The server leaves out a decimal that lies just halfway to the next `real`, so it prints 9e9 as `8.999999e+09`.
With that mended, 3 of 200,000 numbers still differed, all powers of two. A wrong digit would make drift of a healthy row, so `TestVectorsNumbersArePrintedAsTheServersReals` has the server judge them all.

One run against pgvector itself, with 500 random rows from a driver and 20 through the gateway, found no row of those that differed.

**`jsonb` in another encoding.** The server orders names by their length in its own encoding, and Tidemark by their length in UTF-8, so a row that was copied rightly was drift for good.
Text outside ASCII is now put in UTF-8's order as it is read from PostgreSQL, in any database. The other way, to order by the server's encoding everywhere, needs a table for each encoding.

**A table that has just changed.** Before a refusal stands, the op is decoded again under the table as PostgreSQL now describes it. To answer `unavailable` whenever the table differs would have hidden every real mistake while a table is halted.

**An identity that is generated always** is now a flag of the plan's column, so the target keeps it as PostgreSQL does.

**Cost.** A round trip to PostgreSQL for each batch with such rows, and one for each batch of refused requests. Neither was timed. A migration under way revises, once, the tables that have one of the new flags.

**A partition's own index** was at first not tried, so such a row blocked the rollback. It now counts as a partial index whose condition is the partition's bounds.
Those need the key's declared type and collation, where a trial's values have only the base type. Indexes with the same entries are tried as one, so a thousand partitions need no thousand round trips.
Reading them waits for a lock on any partition that has an index of its own. `TestTextTooLongForOnePartitionsIndexGetsOneAnswerOnBothSides` covers it.

**What is left.** A small row for which an index's expression fails is not tried. A driver's other literals are on the list that the application takes over.

**Tests.** `TestGatewayHasPostgresTryWhatOnlyThatCanJudge`, `TestTextTooLongForAnIndexGetsOneAnswerOnBothSides`, `TestDatabaseInAnotherEncodingGivesOneAnswer`, `TestDriversVectorReadsAsPostgresStoresIt`,
`TestGatewayTakesANumberForAColumnThatWasJustWidened` and `TestAlwaysIdentityGetsOneAnswerOnBothSides`.
