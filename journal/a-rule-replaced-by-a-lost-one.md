# A rule that was replaced by a lost one stopped holding

Found by the tester of schema changes (a model).

**How it showed.** After a cutover, `UNIQUE (email)` gave way to a unique index on `lower(email)`, which MongoDB cannot keep. The live side then took exact duplicates, which blocked the rollback.

**Cause.** A live target kept an old index only while its successor was being built, and this one had none.

**Fix.** The plan keeps a dropped unique index for as long as a rule on any of its columns is lost and not waived. The catalog gives each rule's columns, those of its expressions too, so a dropped index on other columns still goes at once.

**Test.** `TestRuleThatIsReplacedByOneThatMongoDBCannotKeepStillHolds`.

**Cost.** If the new rule is the looser one, the old one holds until `waive` or a rollback.
