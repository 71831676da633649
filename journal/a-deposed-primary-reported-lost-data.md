# The row store's deposed primary reported lost data

**Found by** a tester (a model), from reading.

**How it showed.** A leader that had lost its peers, and then heard from a storage node that was ahead of it, refused the next command as lost data. That error halts a migration.

**Cause.** A storage node that follows the next leader is ahead of the old one too. `Status` proved that it still led before it said so, and `Command` did not.

**Fix.** It now does.

**Test.** `TestLeaderWithoutItsPeersReportsNoLostData`.
