# A unique index's build blamed sound rows while a lane lagged

**Found by** a reading (by a model) of why `TestUniqueValuesAndShardKeysChangeInBothDirections` [failed on a starved machine](the-suite-starved-itself.md).

**How it showed.** One lane had stored a value that another had yet to free. With that lane held back for 3 s, the build failed with "some rows break it", and advised a `REINDEX` or a `waive`.
That this was what failed on the starved machine was not shown.

**Cause.** After a duplicate the table's lanes [commit only together](unique-values-on-many-lanes.md). They got one second to come to one position, and then the second build's duplicate counted as true.

**Fix.** The second build waits until every lane's cursor has reached where the furthest was. On a side that is not a standby the lanes stand still, so it does not wait.

**Tests.** `TestPlacement/ABuildThatMeetsADuplicateLocksStep`, and `TestPlacement/ABuildNamesATrueDuplicate` for rows that do break the rule.

**Cost.** A true duplicate is named only once the lanes are level, so it may wait for the end of a pause. Without lag it is named sooner.
