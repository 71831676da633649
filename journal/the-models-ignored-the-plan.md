# The models ignored the running plan

**Found by** the tester of the clients (a model).

**How it showed.** A column was renamed after the cutover, so its documents kept the old field. New models named the new one. After `finish`, `tx.update` was acknowledged and wrote a second field that nobody read. After a constraint was renamed, the models named claims that did not exist. After `finish`, `models` did not run at all.

**Cause.** `models` mapped the file afresh. What a migration has kept, such as a field, the name of a rule's claims or the spelling of a key, is only in its plan.

**Fix.** `models` asks the control nodes for the tables of the latest migration and the waves before it, and maps only the file's other tables. The leader first looks at the schema again, and the command refuses while the plan's columns are not the source's. Without `--control` it refuses a source that is in a migration.

**Not chosen.** Both databases keep a copy of the plan, which would need no control node. But it is sealed with the cluster's key, so that their users can neither read nor forge it.

**Cost.** From the start on, `models` needs the control nodes and an operator's credentials. It still reads the defaults from PostgreSQL, so a table that was dropped there after `finish` has to be made again, empty.

**Test.** `TestModelsHaveTheFieldsAndClaimsOfThePlan`.
