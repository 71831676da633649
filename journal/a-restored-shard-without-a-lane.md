# A restored shard that had no lane went unnoticed

**Found by** the tester of the operator's tools (a model), in two ways.

**How it showed.** A shard of the standby MongoDB was put back to a backup. `verify` and `cutover` exited 0 without 146 of 300 updates. The shard had been added after `start`, or the migration had been begun by release 0.2.0, which keeps every cursor on one shard.

**Cause.** The only witnesses of a shard were its lanes' cursors and, while it is live, the bookmark beside them. Lanes are placed once.

**Fix.** When the cluster has a shard that no lane covers, Tidemark makes a hashed collection, of which MongoDB gives every shard a part, with one document in each. Every 2 s, and before a switch and `finish`,
the leader checks that none is behind the record at home, and raises them and then the record. A standby that is behind is copied again, and a live side halts.

**Test.** `TestRestoredShardThatWasAddedAfterTheStartIsNoticed`, as standby and live. The older plan takes the same path, and was tried only with the tester's script.

**Not chosen.** Moving a lane's guard to the new shard, which needs a privilege that Tidemark's user lacks.

**Left.** A backup is told apart only if a roll call came between it and the restore. A user who may not read `config.shards` gets no roll.

**Cost.** On a sharded cluster, two small reads every 2 s. With such a shard, also one write on each shard, and a small collection for each time that one was added.
