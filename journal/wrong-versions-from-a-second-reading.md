# A restart reported wrong versions that replay never wrote

**Found by** the tester of the core (a model).

**Cause.** A key change beside a large value is completed from the table as it is when the log is read. A lane's next owner read another change, and held the standby to it.

**Fix.** Such a change is marked. If an earlier owner applied it, a difference makes the key a suspect and not a wrong version.

**Test.** `TestAChangeThatAnEarlierOwnerMayHaveReadOtherwiseIsNotAWrongVersion`, `TestChangeThatIsCompletedFromTheTableSaysSo`.

**Cost.** A real fault in such a version shows only as drift.
