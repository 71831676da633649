# The runbook gave one disk to every replica

**Found by** a tester (a model).

**How it showed.** The runbook said to "give every replica the best disk that you have". The others refuse a copy of one replica's disk: "belongs to replica 0 of 3".

**Cause.** The words. The refusal is right, since a disk holds its replica's vote. No copy is needed either: a replica that starts votes only for one that holds as much as its peers.

**Fix.** The runbook says to give each replica the best of its own disks.

**Tests.** `TestWholeRestartWithOneDiskLost` and `TestLostDiskCannotOutvoteAnEntry` show the catching up.
