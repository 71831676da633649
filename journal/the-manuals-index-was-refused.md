# The manual's example of a declared index was refused

**Found by** a tester (a model).

**How it showed.** `check` refused `{keys: [meta.ref], unique: true}` on a `jsonb` column, which the manual gave as its example.

**Cause.** The refusal is right, since MongoDB would compare each element of an array at that path. The example had never been run.

**Fix.** The example has a plain index on that path and a unique one on columns, and the manual states the limit. No code changed.

**Test.** `TestApplicationsQueriesFindAnIndexOrBlockTheFirstCutover` declares that plain index.
