# A `start` that failed left MongoDB's users fenced

**Found by** the tester of the operator's tools (a model).

**How it showed.** When PostgreSQL refused the start, MongoDB's users kept their stand-ins, and could use no new collection.

**Cause.** A failed start ended as an abort does, which leaves the fence to guard the copy.

**Fix.** A migration that never ran gives the users their roles back, unless an earlier abort's copy is there.

**Test.** `TestAStartThatFailsGivesTheUsersTheirRolesBack`.

**Cost.** None.
