# An aborted copy opened with another table's cutover

**Found by** the tester of the operator's tools (a model), in plain use: try every table, `abort`, then move some.

**How it showed.** The cutover opened the aborted copies of the other tables too. They served stale reads and took writes while PostgreSQL served those tables. After `finish`, their own wave was refused because the collections were not empty.

**Cause.** The next migration took over the aborted one's list of collections, and its opening gave each user its whole role.

**Fix.** The state now says which collections were left by an abort. While there are any, an opening spells out the role's rights to the migration's own collections, and follows the role. `finish` then leaves the stand-ins and the state in place, and the next migration takes them over. If the left collections have been dropped, `finish` gives the roles back as before.

**Test.** `TestAbortedCopyStaysClosed`, through a second wave, its `finish`, and the copy's own wave.

**What was rejected.** A view in the copy's place would stay closed without roles. But a view has no UUID, so a late `drop` of it could hit the live collection that has taken its name.

**Cost.** Until the copy is dropped or migrated, users keep their stand-ins after `finish`, and cannot use a collection that is made later.
