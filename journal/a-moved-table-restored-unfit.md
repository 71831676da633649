# A moved table that a restore brought back unfit stayed open

**Found by** the tester of [an earlier fix](a-source-from-before-the-start.md) (a model).

**How it showed.** In a later wave, PostgreSQL went back to a backup in which a moved table had no key. That table took writes while MongoDB served it.
If the backup had it under another owner, no table at all was closed again, and `recopy` failed. A table of the running wave with another owner kept all of that wave open too.

**Cause.** The tables were closed by describing them and preparing the source, as for a start. That passes over a table that cannot be migrated, and refuses everything for one that the migration's user does not own.

**Fix.** Moved tables are closed by name, one by one, with no description, slot or publication. `start` asks by name too, so that a keyless table which has taken a moved one's name is left alone.
If the source cannot be prepared with the running wave's tables, it is prepared with none, and the keeper of a closed side fences each by name.

PostgreSQL lets only a table's owner revoke rights or make a policy, so a table of another owner stays open until the migration's user is granted that role. The others are closed, `recopy` and switches go ahead, and `status` gives the `GRANT`.
The closing stays on record, also through `finish` and the next `start`, and ends by itself after the grant. The earlier wave's schema has been renamed by then, so the closing works under either name.

**Tests.** `TestMovedTableThatIsRestoredWithoutItsKeyIsClosedAgain`, `TestMovedTableThatIsRestoredToAnotherOwnerKeepsNoOtherOpen`, `TestRunningWavesTableThatIsRestoredToAnotherOwnerKeepsNoOtherOpen`, `TestKeylessNamesakeOfAMovedTableStaysOpenThroughARestore`.

**Cost.** One more field in the control state. While a closing is on record, a moved table that is reopened by hand is closed again.
