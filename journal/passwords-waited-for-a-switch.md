# New passwords waited for the switch that needed them

**Found by** the tester of access rights (a model).

**How it showed.** A password was rotated during a cutover. PostgreSQL was closed, MongoDB could not be opened with the old password, and neither took writes for 11 s.

**Cause.** `passwords` gave any switch 10 s to end.

**Fix.** It waits only until the switch is decided, which needs no database. A healthy switch that meets it may have to connect again.

**Test.** `TestNewPasswordsWaitOnlyUntilASwitchIsDecided`.
