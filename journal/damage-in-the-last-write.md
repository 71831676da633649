# Damage in a lone replica's last write passed for a torn write

**Found by** the developers (models), who had written it down as a limit.

**How it showed.** A group of one was stopped, and a bit of its last acknowledged entry was flipped, or its last file was cut short or removed. It started without that entry and said nothing.
If its engine had already stored the entry, it cut the log and then refused to start for good.

**Cause.** Only a later record proved that an earlier one had been synced. With three replicas the peers give the entry back.

**Fix.** After each sync, and before it answers, a group of one writes the last index to a small file, `end`. An entry up to there is never taken for torn.
If the engine has it the replica goes on. Otherwise it does not start, leaves the bytes as they are, and names the file to remove for giving them up.

**Tests.** `TestLoneReplicaDoesNotTakeDamageToItsLastWriteForATornOne`, which follows that way on, `…GoesOnOverDamageToALastWriteThatItsEngineHas` and `…StillCutsOffATornWrite`.

**Cost.** One write of 20 bytes for each sync, with one replica only. It is not synced, so after a power failure the file may be some seconds old. Damage in the last write is then [left to the callers' marks](a-shard-that-goes-back-in-time.md):
`TestLoneReplicaNoticesDamageToItsLastWriteAfterAPowerFailure`, expected to fail. A second sync before each answer would close that, and was not built.
