# What only PostgreSQL does stopped at the cutover, and `check` only warned

**Found by** the review of the manual's limits, and the testers of the gateway (all models).

**How it showed.** With a default migration file, while MongoDB was live: a delete did not cascade, a check and a trigger did nothing, and a generated column was stale or held what a `put` gave it.
A misspelled `money` was taken, and so was `€` for a database in LATIN1, and each blocked the rollback. After a rollback a sequence behind a hash gave a used value, and so did one that the application or a partition's trigger drew on, of which `check` said nothing.

**Cause.** Each needs PostgreSQL to run, and a plain driver's write is acknowledged before PostgreSQL hears of it. The gateway could ask the source first, but that leaves the drivers, and stops the live side's writes whenever the standby is down.

**Fix.** Each is a `record.Takeover` in the table's description. `check` and `start` refuse until `accept_lost` names it or its kind, and one that comes later blocks a cutover and `finish` until `waive`. A rollback is never blocked.
They are not stored in the plan, so a new constraint revises nothing. A plan says whether it asks for them, so a migration that an earlier release began goes on as it was.

Where the right answer could be had, it is given. The gateway now reads `cidr`, `"char"` and the six built-in ranges exactly, and the validator knows their patterns. Order and host bits are beyond a pattern, so ranges and `cidr` are still named.
A `NOT NULL` domain refuses a null on both sides. It is not taken as a `NOT NULL` column, since a subquery can put a null into one and that row must still be copied.

**Tests.** `TestWhatTheApplicationTakesOverIsRefusedUntilAccepted`, `TestMigrationOfTheLastReleaseNamesNoTakeover`, `TestGeneratedColumnIsAcceptedByNameAndRightAgainAfterARollback`, `TestSequenceIsATakeoverOnceItsFunctionHidesTheNumber`,
`TestSequenceThatNoColumnOwnsIsRefusedUntilOneDoes`, `TestDatabaseInAnotherEncodingGivesUTF8`, `TestNullInADomainThatTakesNoneIsRefusedOnBothSides`, and `TestGatewayRefusesARangeThatCannotComeBack`, which has PostgreSQL judge about a thousand spellings.

**Cost.** Most schemas need one more line in the file, which `check` prints. Describing the tables takes two more queries.

**Left.** What is accepted happens as before. A sequence that is tied to one column is not known to number another too.
