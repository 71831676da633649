# A busy sharded MongoDB could not be made ready for a cutover

**Found by** three tests that each failed once on a loaded machine, among them `TestBalancerMovesChunksInBothDirections`.

**How it showed.** `status` said ready, and `cutover` was refused: a `collMod` had timed out. With eight clusters starting at once, 19 of 20 dry runs were refused so.

**Cause.** Readying had 5 s, and half a second for each table. The gateway's locks had added a `shardCollection` before the `collMod`s, and each of those takes seconds on a busy cluster.

**Wrong guess.** A deadlock with replay's transactions. No listing showed a command that waited for a lock.

**Fix.** Readying has 15 s, and the same for each table. It comes before the pause.

**Test.** `TestBusySideHasTimeToGetReady`.

**Cost.** A transaction that stays open on the standby's collections holds up replay for 10 s longer before the cutover is refused.
