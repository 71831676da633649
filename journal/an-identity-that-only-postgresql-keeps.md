# Only PostgreSQL keeps the gateway from changing an identity

**Found by** the tester of the core and the connectors (a model). It is open.

**How it showed.** A column outside the key is `GENERATED ALWAYS AS IDENTITY`. The gateway's `update` of it is `invalid` on PostgreSQL, and taken on MongoDB.
A `put` of another value is taken on MongoDB too. PostgreSQL keeps the old value, or refuses the `put` if the table has no other column to set.

**Cause.** Only the PostgreSQL connector knows of such a column. The plan does not.

**No fix was built.** By reading, it needs a new field in the plan's columns, which would revise such tables in each migration under way. The gateway could then refuse an `update` or an `add`,
as for a generated column. For a `put`, both targets would have to keep the stored value, in `Op.WithoutStale` and in the document store's `rulesOf`.

**Test.** `TestAlwaysIdentityGetsOneAnswerOnBothSides`, which is expected to fail.
