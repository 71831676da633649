# After a restore, a dropped table's number was another's

**Found by** the tester of the operator's tools (a model).

**How it showed.** Once partitions had been dropped, a dump failed to restore, on a duplicate key in `_tidemark.partitions`. After `finish`, a drop and a restore, lifting the fence turned off row security on 8 of 60 tables that were never migrated.

**Cause.** The state names tables as `regclass`. A dump has one that is gone as its number, which the new server may give to any table.

**Fix.** Three of the state's tables lose their unique keys. The leader marks a table that is gone, which then counts as no member. Nobody looks after `finish`, so whatever then closes or opens tables first forgets those that have none of this fence's guards.

**What is left.** If the number goes to another closed table, that one keeps row security if either had it, and a user with a right to some of its columns can get what it had on the dropped one. A closed side's records of dropped sequences keep their keys.

**Tests.** The three in `restored_state_test.go` with `Number` in their names.

**Cost.** None that was measured.
