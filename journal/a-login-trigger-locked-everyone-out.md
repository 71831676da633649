# A login trigger locked everyone out

**Found by** the tester of public reports (a model).

**How it showed.** A login trigger noted each login in a migrated table. After the cutover the fence failed that insert, so nobody could connect, and there was no rollback.

**Cause.** `check` passed over login triggers.

**Fix.** Letting the write through would leave rows on the closed side only. So `check` and a cutover refuse a login trigger whose function, or one that it names at any depth, names a migrated table.

**What is left.** A table that is reached through a view, another table's trigger or a name that is put together at run time is not found. `event_triggers = off` lets a superuser in then.

**Cost.** A trigger whose text only happens to have a table's name is refused too.

**Test.** `TestLoginTriggerThatUsesAMigratedTableStopsACutover`.
