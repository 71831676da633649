# A driver's number lost its zeros when its column lost its scale after a rollback

**Found by** the tester of the core (a model).

**How it showed.** A driver wrote `5` to a `numeric(10,2)`. After a rollback the column became `numeric`. `verify` was clean, and after the next cutover the gateway gave `5` for PostgreSQL's `5.00`. v0.3.0 does the same.

**Cause.** Only the scale padded the document's number. PostgreSQL rewrites nothing for this change, so it was followed with no sweep.

**Fix.** A column that loses its scale has its table swept, which mends such documents while PostgreSQL is live. The same change while the target is live was [fixed later](a-number-lost-its-zeros.md).

**Test.** `TestDriversNumberIsMendedWhenItsColumnLosesItsScaleAfterARollback`.

**Cost.** One sweep of the table.
