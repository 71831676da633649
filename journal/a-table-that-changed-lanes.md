# The way back skipped writes when a new index moved a table to other lanes

**Found by** the tester of the core and the connectors (a model). v0.3.0 has it too.

**How it showed.** MongoDB was live, and an `every_version` table took inserts. PostgreSQL got a new column, and a partial unique index on it. Replay passed 4 to 9 acknowledged inserts and never wrote them.
The proof reported them, and the rollback was refused until `repair`, which brings only each key's last version.

**Cause.** Such a table keeps to one of PostgreSQL's lanes if its rows can collide. A pin holds its lanes as they were when its indexes change, but left out the rules that only the table's revision tells of:
partial and expression indexes, and exclusion and deferrable constraints. So the table moved, and a key that came to a lane which was further on missed the changes in between.

**Fix.** The pin holds those too. A pin of v0.3.0 is read as before, and is completed at the table's next change, so an upgrade moves no table.

**Test.** `TestRuleThatComesOrGoesMovesNoTableToOtherLanes`, which failed before. The tester's script now skips nothing in its four tables.
After it, 883 unique values were passed between rows under the new index, which was then dropped, and the proof found no mismatch.

**Cost.** One flag in the plan. A table that gains such a rule stays on many lanes, which [can lose versions](a-late-unique-index-cost-versions.md).
