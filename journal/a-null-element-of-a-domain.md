# A null in an array of a NOT NULL domain blocked a rollback

**Found by** the tester of the gateway's values (a model).

**How it showed.** PostgreSQL refuses `[1, null]` for an array of a `NOT NULL` domain. A live MongoDB took it, and the row could not come back.

**Cause.** The catalog asked only whether the column's own type refuses a null, and the checks of values skipped null elements.

**Fix.** The catalog asks the same of the element's type. The gateway and the validator then treat an element as they do [a column of that domain](what-only-postgresql-does.md), and a null that PostgreSQL already holds is still copied.

**Test.** `TestNullInAnArrayOfADomainThatTakesNoneIsRefusedOnBothSides`.

**Not covered.** The validator does not look into an array that is stored as text or has `jsonb` elements, and takes the null [where replay cannot bypass it](a-null-in-a-domain-blocked-a-cutover.md). There only the gateway refuses it.
