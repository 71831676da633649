# Old nulls under `NOT NULL ... NOT VALID` halted the copy

Found by an acceptance check (a model).

**How it showed.** On PostgreSQL 18, three valid rows never became ready, and the advice was `REINDEX`.

**Cause.** `attnotnull` is set before the constraint is validated. The unique index on MongoDB then took two nulls as duplicates.

**Fix.** A column counts as `NOT NULL` only once its constraint is validated.

**Test.** `TestOldNullsUnderANotNullThatIsNotValidated`.

**Cost.** Until then the target takes a null, as it takes a row that breaks a check.
