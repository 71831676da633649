# A default that began with `NULLIF` was taken for none

**Found by** the tester of the clients (a model).

**How it showed.** A column had `DEFAULT NULLIF(current_setting('app.tenant', true), '')::uuid`. `check` did not name it as the application's work, and after the cutover the clients stored null there.

**Cause.** Two places took any default whose text began with `NULL` for a plain null.

**Fix.** `Column.HasDefault` matches only `NULL` with casts. It costs nothing, but a migration under way has one more default to accept.

**Test.** `TestOnlyAPlainNullIsNoDefault`.
