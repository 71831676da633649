# A late read noted damage that had been accepted

**Found by** the suite. `TestLostRowsCanBeAcceptedAfterTheMigration` failed once, and then passed 44 times.

**How it showed.** A second `repair --accept-damage` found damage again, just after the first had accepted it all.

**Cause.** A read that meets a wrong sum leaves a note for the scrub. The gateway was still trying a refused read, and a try from before the acceptance can leave its note after it. A unit test forces that order. That the failed run took it is inferred, since no log shows a note.
With 300 readers beside the acceptance, the same failure came in one of six runs before the fix, and in none of six after it.

**Fix.** The read is still refused, but leaves no note if the row is sound by now. That look and the note exclude the commit of a mend or an acceptance.

**Cost.** One more lookup for a read of a damaged row.

**Test.** `TestReadFromBeforeAnAcceptanceNotesNoDamage`.
