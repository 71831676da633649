# A storage node that had lost its only disk blocked the rollback for good

**Found by** the tester of the core (a model).

**How it showed.** After a cutover, a storage node of the closed row store came back with an empty disk. It had no peer, and the primary's log had been trimmed.
The rollback was blocked, and `recopy` exited 0 with a sweep that stayed at 0%.

**Cause.** Such a node refuses every read, the sweep's too, and nothing ever let it follow the log again.

**Fix.** When a recopy renews a standby's log, it has such a node go on from the head. The node records every table that exists as missing, as if all its files were damaged, so no lost row reads as absent. The sweep then refills the migration's tables.

| Not chosen | Why |
|---|---|
| The node does this by itself | The operator may only have named the wrong folder, and the primary would then drop the log that the right one needs |
| It does this with an old disk too | Erasing that may destroy the only copy of a table outside the migration, and keeping it would serve old rows |

**Test.** `TestOnlyCopyWithAnEmptyDiskGoesOnOnceAStandbysLogIsRenewed`, which also shows that a live store gives up nothing. The tester's case, which writes 400 MB, was run once more by script, through to a rollback and a clean `verify --full`.

**Cost.** A storage node serves one more call, `Forgo`. With one copy, the reset of a standby row store waits until every storage node answers.
