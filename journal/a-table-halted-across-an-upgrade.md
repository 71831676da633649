# A table that was made again before an upgrade got its neighbours' values

**Found by** the tester of the operator's tools (a model).

**How it showed.** Under the last release, a closed table was dropped and made again, and halted. After the upgrade `recopy` gave one column another's values, and a rollback erased the rest.

**Cause.** A halted table's plan never gains an identity, so the new table passed for the old one, and its columns were paired by number. The old one had once lost a column.

**Fix.** Without an identity, a name that has another number may mean a new table or a reused name, and the two need opposite pairings. `recopy` refuses, and pairs by name once `--reuse-fields` says so.

**Test.** `TestTableThatWasMadeAgainBeforeAnUpgradeKeepsEachColumnsValues`.

**Cost.** One more flag, for such a table alone.
