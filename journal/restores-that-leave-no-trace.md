# Restores of a live built-in shard that leave no trace

**Found by** the developers (models), who had written them down as limits.

**How it shows.** `TestRestoredShardIsNotServedByAGatewayThatMissedItsLastWrite`, expected to fail, has a gateway serve an old balance in three cases:
the writer restarted before its mark was saved, the reader is cut off from the control nodes, or their disks went back too. A shard of which no mark was ever taken is the third case.

**Why they stay.** In each, every disk and process that the gateway can reach is exactly as it would be had the write never been made. It must serve in that history, so it serves in this one.
Only other rules of service can change that:

| Case | It would take | Which breaks |
|---|---|---|
| The writer restarted | Each acknowledgement waits until etcd has its mark | Writes go on without the control nodes, and at the engines' own rate |
| The reader is cut off | A gateway serves a restarted shard only after a word from the control nodes | A gateway that is running needs no control node |
| The control nodes went back too, or no mark was taken | Nothing can | |

A live PostgreSQL or MongoDB that loses a write before replay has read it is the last case too.

**Not tried.** A disk of another store whose log has no epoch at the mark. A healthy replica that was upgraded from the first release looks the same, so the log cannot refuse it: `TestLongerLogOfTheFirstReleaseLacksAnotherStoresMark`, expected to fail.
