# Damage in a lone replica's last write passed for a torn write

**Found by** the developers (models), who had written it down as a limit.

**How it showed.** A group of one was stopped, and a bit of its last acknowledged entry was flipped, or its last file was cut short or removed. It started without that entry and said nothing.
If its engine had already stored the entry, it cut the log and then refused to start for good.

**Cause.** Only a later record proved that an earlier one had been synced. With three replicas the peers give the entry back.

**Fix.** After each sync, and before it answers, a group of one writes the last index to a small file, `end`, and syncs that too. An entry up to there is never taken for torn.
If the engine has it the replica goes on. Otherwise it does not start, leaves the bytes as they are, and names the file to remove for giving them up.

**Tests.** `TestLoneReplicaDoesNotTakeDamageToItsLastWriteForATornOne`, which follows that way on, `TestLoneReplicaNoticesDamageToItsLastWriteAfterAPowerFailure`, `…GoesOnOverDamageToALastWriteThatItsEngineHas` and `…StillCutsOffATornWrite`.

**First attempt.** `end` was not synced. After a power failure it could be some seconds old, and damage in the last write still passed for a torn one.
The two syncs cannot be one, or run side by side: `end` could then be durable before the entries, and an ordinary torn write would stop the replica.

**Cost.** A second sync for each batch, with one replica only. Medians of three alternating runs, on a busy machine, of `go test ./internal/engine/raftlog -run '^$' -bench '(Submit|OneAtATime)/replicas=1'`:

| Entries | One sync | Two |
|---|---|---|
| 300 B, one at a time | 0.83 ms | 1.23 ms |
| 300 B, pipelined | 7.2 µs | 8.0 µs |
| 1 MiB, pipelined | 3.9 ms | 4.6 ms |

The pipelined runs overlap, so those two differences are within the noise.
