# The script that lifts MongoDB's fence went by an old record

**Found by** the tester of the operator's tools (a model).

**How it showed.** After an `abort`, a user whose rights had since been revoked got them back. If a user had been dropped, the script's first loop failed, and its next lines dropped the stand-ins all the same. The application was left with no role.

**Cause.** The script gave out the roles in the fence's record, which can be behind the users. `mongosh` goes on to the next line after an error.

**Fix.** It goes by the stand-ins and loans that each user holds, as `finish` does, and by the record only for a user that v0.2.0 or earlier fenced. It is one block, which an error stops before anything is dropped.

**Test.** `TestLiftingByHandGoesByWhatTheUsersHoldNow`.

**Cost.** None.
