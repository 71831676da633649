# A generated value was cut short

**Found by** the tester of the clients and connectors (a model).

**How it showed.** With MongoDB live, the gateway took a write whose generated `varchar(12)` had 21 characters, and stored the first 12. It also stored null in a generated `NOT NULL` column. PostgreSQL refuses both, so the rows blocked the rollback.

**Cause.** PostgreSQL was asked for the expression with a cast to the column's type. A cast cuts a text or a bit string short, where storing it fails. And no plan marks a generated column as `NOT NULL`, since drivers may omit it.

**Fix.** Texts, bit strings and arrays of them go through the type's input function, which has the rules of storing. The answer is tested against the catalog's own `NOT NULL`; testing the plan's, tried first, did nothing.

**Cost.** None that was measured.

**Test.** `TestGeneratedValueThatDoesNotFitItsColumnIsRefusedOnBothSides`. All six of its misfits were taken before.
