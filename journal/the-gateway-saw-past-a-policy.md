# The gateway saw past a policy, and chose its user badly

**Found by** the tester of access (a model).

**How it showed.** The gateway read and changed rows that row security hides from the application: as a second user with the first one's tenant, by a setting of Tidemark's own role, and under a policy on `session_user`.
It also served a user that was locked by `VALID UNTIL` or `CONNECTION LIMIT 0`, and refused an update that a later user's column grant allows.

**Cause.** Acting as a user set only the role, and the choice of user looked only at `LOGIN` and at rights on whole tables.

**Fix.** A session notes how each later user's own settings differ, and a transaction applies them with the role. A setting that only Tidemark's role has is emptied, and `check` refuses it if a policy names it.
Only a superuser can change `session_user`, so the gateway refuses a table whose policy asks for it, and names `current_user` as the way on. Locked users are passed over, and one with rights on columns comes before one with none.

**What is left.** `session_user` is found in a policy and in the functions that it calls itself, and no deeper. Of two users with rights on different columns of a table, the first is chosen.

**Cost.** The statement that starts each of the gateway's transactions is longer, and reads the policies of a table that has row security. It was not timed.

**Tests.** `gateway_users_test.go` in the connector.
