# A renamed column hid an orphan from the rollback

**Found by** the tester of the core (a model).

**How it showed.** After a cutover, a column that a foreign key refers to was renamed, and a parent was deleted on MongoDB before the plan followed. `rollback` exited 0, and PostgreSQL had an orphan under a valid foreign key.

**Cause.** Replay read the foreign key afresh, with the new name, and left it out because the plan had no such column. The delete then noted no doubt.

**Fix.** Such a foreign key makes the batch wait for the plan, as any other change of the table's columns does.

**Test.** `TestParentIsNotDeletedUnnotedWhileItsColumnHasANewName`.

**Cost.** Replay to a table also waits for the plan, a few seconds, when it gains a column with a foreign key.
