# What only PostgreSQL does stops at the cutover

**Found by** the review of the manual's limits, and the testers of the core and the gateway (all models).

**How it showed.** While MongoDB was live, a delete did not cascade, and a generated column was stale. A misspelled range or `money`, a null in a `NOT NULL` domain, and `€` for a database in LATIN1 were taken, and each blocked the rollback.
After a rollback, a sequence behind a hash gave a used value. So did one that no column owns, of which `check` said nothing.

**Cause.** Each needs PostgreSQL to run, and a plain driver's write is acknowledged before PostgreSQL hears of it.

**Fixed.**

- The gateway reads `cidr`, `"char"` and the six built-in ranges exactly, and the validator knows their patterns. `TestGatewayRefusesARangeThatCannotComeBack` has PostgreSQL judge about a thousand spellings.
- A `NOT NULL` domain refuses a null on both sides. It is not taken as a `NOT NULL` column, since a subquery can put a null into one and that row must still be copied: `TestNullInADomainThatTakesNoneIsRefusedOnBothSides`.
- `check` and `start` refuse a default that hides its sequence's number until `accept_lost` names the column: `TestSequenceWhoseNumberIsHiddenIsRefusedUntilAccepted`, `TestMigrationOfTheLastReleaseGoesOnWithAHiddenSequence`. One that comes after `start` is not seen.

**Built and undone** (2198133). Both worked, and both turned away ordinary use that works today.

| Attempt | Why it was undone |
|---|---|
| Refuse every foreign key, check, trigger, generated column, unread literal, unowned sequence and other encoding until the file names it, at `start` and at a cutover | Nearly every schema was refused, the released walk-through's too |
| Withhold a column that is added after the cutover with a default that `$inc` would miss: fill nothing in, and refuse any value until `waive`. The running application's inserts went on | A plain `ADD COLUMN … DEFAULT 7` had the live side refuse values. An insert that has the field and that `$inc` leave the same document, so no narrower refusal exists |

**Still open**, each expected to fail: `TestDeleteCascadesWhileMongoDBIsLive`, `TestGeneratedColumnFollowsADriversWrite`, `TestPutStoresNoWrongGeneratedValue`, `TestIncrementCountsOnTheDefaultOfAColumnAddedAfterTheCutover`,
`TestGatewayRefusesACompositeThatCannotComeBack`, `TestSequenceWhoseNumberIsHiddenGivesOutNoUsedValue` and `TestSequenceThatNoColumnOwnsGivesOutNoUsedValue`. `check` now names such a sequence, and it is moved once its column owns it.
No pattern sees the order of a range's bounds or a `cidr`'s host bits, so a driver can still write those wrongly.

[A null element of such a domain](a-null-element-of-a-domain.md) was fixed later.

Two parts harmed ordinary use, and were taken back: [ranges while PostgreSQL is live](ranges-that-postgresql-rewords.md), and [a domain's null in a validator that replay cannot bypass](a-null-in-a-domain-blocked-a-cutover.md).
