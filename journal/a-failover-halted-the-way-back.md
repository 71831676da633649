# A failover of the closed PostgreSQL halted the way back

**Found by** a tester (a model).

**How it showed.** After the cutover, PostgreSQL failed over with its slot to a standby that was 0.5 s behind. The migration halted with "the source has lost data", and no rollback was possible until a `recopy`.

**Cause.** A lane counted a batch as stored once the primary had it. The promotion took back the last ones, and a cursor that goes back is how a restore shows.

**Fix.** `Apply` returns only once the standbys in `synchronized_standby_slots` have the batch, or the earlier try that it has met. So no lane and no checkpoint knows of a cursor that a promotion lacks.
A lane that begins may still find such a cursor stored. It now measures a loss against its checkpoint and its own commits, and otherwise begins again.
The spool does not wait. Its next append finds the gap, and the feed stores a new reading.

| Option | Verdict |
|---|---|
| After a promotion, go on from the stored cursors | Not built. Checkpoints would have to go back, and a repair that was lost with the batches is in no log |
| Let only the proof wait for the standbys | Not built. It is off the lanes' path, but a lane could then no longer tell a promotion from a restore |
| **Wait in each batch** | Chosen |

**What is left.** A closed side passes a standby that has been away for 15 s, so that it cannot block a rollback. Promoting that one still halts.

**Test.** `TestWayBackOutlastsAFailoverThatLosesItsBatches`, `TestLosingABatchThatNoCheckpointHasIsNoLossOfData`.

**Cost.** With a standby 1.5 s behind, a tester (a model) saw a lag of 2.5 s, so a rollback needed `--max-pause`. At 0.6 s it needed none. One more round trip for each batch. With such standbys, a lane commits one batch for each of their lags, so the way back is up to two lags further behind, and so is a rollback's drain. The way back stands for up to 15 s when one of them dies.
