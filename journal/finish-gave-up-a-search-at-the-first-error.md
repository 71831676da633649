# `finish --accept-unchecked` gave up its search for foreign writes at the first error

**Found by** CI, where `TestForeignWriteToATableThatNoLongerFitsGoesOnRecord` failed once.

**How it showed.** With a table halted, `finish --accept-unchecked` exited 0 over three foreign writes that it should have refused for.
It said that the source's log could not be searched: "terminating connection due to administrator command".

**Cause.** PostgreSQL's slot has room for one reader, and each new reader ends the last. The worker whose watch had failed on the changed table
tried again, and ended the leader's search. The search was tried once, so a passing error counted as a check that cannot be made.

**Fix.** `foreign.Record.CatchUp` goes on from where it was cut, for as long as it makes headway within 15 s.

**Test.** `TestFinishSearchesTheSourcesLogThoughAConnectionIsCut` cuts the search twice with a proxy. Without the fix `finish` exits 0.

**Cost.** A log that cannot be read at all holds up `finish --accept-unchecked` for 15 s more.
