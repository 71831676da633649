# A restore of both sides hid the live side's loss

**Found by** the tester of the operator's tools (a model).

**How it showed.** Both databases went back to one night's backups. The target was copied again, nothing halted, and the cutover passed with 50 acknowledged and replayed rows gone.

**Cause.** The bookmark was compared only with the standby's cursors, which had gone back too. The reset then overwrote the control nodes' checkpoints, the last evidence.

**Fix.** The readers, the leader's look and the reset also require the bookmark to cover those checkpoints.

**Test.** `TestBothSidesRestoredHalts`.

**Cost.** One read of the live side before a shard is reset.
