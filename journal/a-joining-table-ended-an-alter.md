# A table that joined ended an ALTER on another

**Found by** the tester of PostgreSQL (a model).

**How it showed.** With MongoDB live, a deploy made a table and then altered another. Its session was ended when the new table joined.

**Cause.** A joining table is closed by moving the fence to where it is, which ended whoever held any closed table.

**Fix.** That move ends only the transactions that hold a joining table.

**Cost.** None.

**Test.** `TestTableThatJoinsAClosedSideEndsOnlyItsOwnUsers`.
