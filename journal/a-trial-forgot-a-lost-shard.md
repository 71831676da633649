# A trial into another store forgot a lost shard

**Found by** the tester of the core (a model).

**How it showed.** A shard of a finished wave came back with an old disk, and was refused. After a migration into another store was started and aborted, it served old values.

**Cause.** `ForgetTargets` spared only the present target's earlier waves.

**Fix.** It also spares each store in `Plan.Elsewhere`.

**Test.** `TestTrialIntoAnotherStoreLeavesALostShardRefused`.
