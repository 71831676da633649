# What the fault tests found

`test/faults` was written apart from the code that it tests. All local figures are from a shared 32-core machine whose
load average ran from 50 to 400.

## How the test is built, and why

| Choice | Why, and what was passed over |
|---|---|
| A network namespace for each node, inside a user namespace | A TCP relay cannot tell which node is calling, since all nodes share one list of addresses. Routing rules drop real packets, one way if wanted. The same step gives each node a disk that can be filled, runs mutual TLS, and ends every process with the test. |
| Each write to a counter adds its own bit | A plain count cannot tell a lost write from an unknown one that never landed, nor a doubled write from two. The price is 62 writes a key, so hot keys take turns. |
| At most five open or unknown calls on a key | The search for an order doubles with each. |
| The leading control node is stopped while a fault is put in place | A switch takes 20 to 50 ms, and cutting a link takes longer. Now the fences are read with the switch standing still, and the record names the real step. |
| Both sides are sampled, rather than their logs read | A side's stream leaves out what replay wrote. Sampling can miss a brief step back; the simulation cannot. |
| A table of wide rows is overwritten at 2 MiB/s | Before that no log was ever trimmed, and no node ever needed a snapshot. |

## Bugs in Tidemark

### A replica kept the state of a shard that no longer existed

**How it showed.** Both clusters of the first long run failed, after 4 and 20 minutes. Keys on the target went backwards,
and a shard claimed to be in a migration that had been aborted minutes before.

**Cause.** The shard had lost all three disks, and had been copied again. Later one replica was given an old disk, from before the loss.
The new group had begun again at term 1, so the old entries matched the new ones by term and index, and raft kept them.
The replica built on the wrong state, with no error, and served it once it was elected. On a live shard that is wrong answers.
The log's own random tests never lose all three disks.

**Fix.** The upper half of a term is now a random number, drawn when a group starts with no state. A replica whose log is from another
life than both of its peers' stops and says so. It does not erase itself, since that disk may be the only copy of what was lost.
Starting terms from the clock was passed over: the old replica has applied its entries, so a higher term alone does not mend it.
`TestDiskFromAnEarlierLifeIsRefused` fails without the fix, and the nemesis now demands the refusal.

**Still open.** If all three replicas go back to backups, terms are used twice within one life, and a later backup cannot be told apart.

### `finish` let an emptied live shard answer

**How it showed.** By hand, on a promise that no check covered. After a cutover, all three disks of a shard were wiped. The shard refused its keys and the
migration halted, as they should. Then `finish` was accepted: it cleared the halt and dropped the way back, and reads of saved keys returned no row.

**Cause.** Only calls that name a migration are refused by a shard that has no record of it, and after `finish` none do.

**Fix.** `finish` is refused under that halt. It also reads the target's fences first, since the halt comes seconds after the loss.
Refusing under every halt was passed over: a lost log would then force a whole recopy of a source that is about to be dropped.
`TestLiveSideThatLosesEveryDiskOfAGroupHalts` asks both before and after the halt, and fails if the halt is taken out.
The test of `finish` behind paused workers fails if the source is not retired.

**Not enough.** With all three replicas put back to backups the fence is intact. The shard served old values, and the migration halted within 8 s. [Marks](a-shard-that-goes-back-in-time.md) closed that.

### Listing a shard's cursors got slower with every batch

**How it showed.** At 300 calls a second, a shard's leader used 0.7 of a core, half of it in `listCursors`.
**Cause.** Pebble's `Next` steps through every old version of a key that is still in the memtable, and each batch rewrites its cursor.
A switch polls that list while writes are paused. **Fix.** `NextPrefix`. The call left the profile.

### Status said that the copy had started again

**How it showed.** After every node was killed mid-copy, `copy.rows` fell from 10,266 to 0.
**Cause.** The progress was saved, but a new leader reported none until it had opened both sides. **Fix.** It reports what was saved.

### A switch reported a pause of 0 ms

**How it showed.** With the control leader killed just after the decision, `rollback` printed "Writes paused for 0 ms".
**Cause.** The repeated request reached a leader that had not timed anything. **Fix.** It says that the node that timed the pause was lost.

### A control node could not listen for its peers at a host name

**How it showed.** On separate machines the first control node exited, and the other two waited for it.
**Cause.** etcd binds only to an IP address, and `--listen` takes names. **Fix.** The name is resolved first.

## Bugs in the test

- The nemesis asked who led with a node's credentials, and took the refusal for a yes. So it always struck the first control node.
  It showed as switches that lost their "leader" and still took 20 ms. The median pause under faults rose from 70 ms to 534 ms once it was mended.
- A pause was counted past the end of its switch, into the seconds for which the test itself holds the load. It now ends with the switch, which
  ends only once every shard has taken a write again.
- Pausing the worker with the most feeds showed no lag, so it cannot have been one that replayed. Each worker is now lost in turn.

## Corrected tests, read again by someone else

| Correction | Verdict |
|---|---|
| Terms start at a random multiple of 2^32, and the nemesis demands the refusal | Sound. Nothing orders two lives by term: the row store's epochs are apart from it. Where the lives cannot be told apart, a replica waits. |
| A pause ends with its switch | As strict. A switch ends only after each shard has acknowledged a later write. |
| The simulation's four | Sound. The one allowed load must follow a stranger's delete, and must still be a version that the application wrote. |
| A closed PostgreSQL gives `42501` | As strict. The connector's tests still demand `40001` during a freeze and after a `GRANT`. An application must retry on both. |
| `SET UNLOGGED` was dropped from the schema changes | PostgreSQL refuses it for a published table, but not for a partition. That case is now in, and passes. |
| A real database's switch is tried five times | Too loose: it also retried an unknown outcome. It now retries only a switch that was refused or given up. |

## A run that a full disk cut short

Seed 1102 at `62d448b` stopped after 27 minutes, 453 faults and 140 switches: other work had filled the machine's disk, and the nemesis could not
save a backup. That happened during a cutover. The command printed that the target was live, but the drill ended without asking again, and
recorded the source. So *one writable side* failed, from that cutover on, as did *equal sides* and *progress*, which need the run's end.
The other checks passed, *no false drift* among them. The same seed was then run again at `4d058fe`, with its backups in memory, and passed every check.

## Losing a node at higher rates

Each run had one write in six calls. Other work shared the machine throughout, so its share of the backlog is not known.

| Calls/s asked | Load average | Result |
|---|---|---|
| 480,000, no node lost | 42 | 415,000 made, with a median of 3.8 s |
| 360,000, no node lost | not read; a MongoDB benchmark had started | 275,000 made, with a median of 0.6 s |
| 240,000, no node lost, and a control node killed | 42 | All made; p99 37 and 33 ms; lag 0.1 s |
| 240,000, all 16 losses | 46 to 99 | 8 losses ended with lag still over 1 s, and at most 3.6 s. Each of those had a median call of 0.3 to 3.2 s. Only the gateway's losses failed any call. |
| 120,000, all 16 losses | 38 to 84 | Lag was under 1 s within 1.9 s, but for the paused gateway, which ran beside a whole test suite |

## A second recorder

A recorder and checker that share no code with `test/faults`, and are not in the repository, aimed at what changed since v0.1.0. Go clients wrote counters in
pairs, and registers of 200 B to 15 KB. Both sides were then read whole, past the gateway. The faults were kills, pauses, and empty and old disks, with no partitions.

| Run | Aimed at |
|---|---|
| Three replicas, 415 MB, over half of the wide documents then overwritten or deleted | Pages, snapshots, reclaim |
| 16 storage groups and 18 shards | Rows read by gateways, gathered chunks, announcements |
| A standby, and a live side, put back to old disks | Marks, `accept-loss`, a cutover that races the loss |
| v0.1.0 killed during the copy and after a cutover, on both pairs | The upgrade |
| A backlog on PostgreSQL, with the workers and the server killed inside it | Windows, replay in place |
| A build with tiny caches, files and windows, whose logs lose their unsynced bytes at each kill | The same paths run far more often, and the overlapped sync |

It caught five kinds of doctored record, and six of seven bugs that were planted in the product. The seventh, a row read by a gateway that is older than the
primary's cache, needs a pause at one instant; `TestFetchedRowOlderThanTheCacheIsFetchedAgain` catches it. Seeds 7701 and 7702 of the drill (4 and 6 minutes,
188 faults, 70 switches, the second at `d56ba7a`) passed every check.

| Found | Outcome |
|---|---|
| Marks were kept by the text of a store's URL. Gateways that restarted with its addresses in another order served old disks. | The order no longer counts. Other names or addresses still do, and the guarantees say so. |
| With the addresses in another order, a gateway could ask one follower for ever, since a hint is a place in the replicas' own order. It showed in 3 of 8 runs. | A hint that names the replica which gave it is passed over. |
| A shard of MongoDB 8.3 that was killed while live had not started 9 minutes later. It kept repeating `cleanupPreImagesCollectionAfterUncleanShutdown`. | It is the server's. With plain drivers and transactions across shards, 4 of 4 clusters with pre-images on stuck within three kills, and 3 without came back 15 times. The shards had one member. Without that kill the sharded run passed. Tidemark now [does without the images](mongodb-without-post-images.md) there. |

The recorder once reported a pause of 13.6 s, because it had stopped its own traffic as the cutover returned. Each switch now ends with a write.

### Later runs of it

| Found | Fix |
|---|---|
| Past its snapshot window a sharded MongoDB's log leaves out an update that a later one overtakes. A verdict between the two named a key that was only behind, and a restarted lane recorded a wrong version. | `3cab678`: verdicts wait for the overtaking change, and inherited versions only raise suspects. [The details](mongodb-without-post-images.md#what-makes-it-exact). |
| One flipped bit in the last file of a lone shard's log kept it stopped, although the entry had been applied. A small shard's pages are all in that file. | `4cd4dbf`: such an entry fails only when it is read, and the shard salvages the rest. |
| No test failed when marks saved by URL were looked up without sorting the addresses. The row store's fallback to its latest marks hid that. | `0d1dc06`: a test on the document store, which has no fallback. |

## A third recorder

It too shares no code with `test/faults`, and is not in the repository. It aimed at what changed after `c16ceb5`. Clients wrote registers of up to 12 KB, pairs of counters and
nested documents, through HTTP, the Go client, and plain drivers that ignore the route. The faults were kills, pauses, empty and old disks, and damaged files, with no partitions.

| Runs | Aimed at |
|---|---|
| Three replicas of 2 groups and 2 shards, and of 16 of each | Queues by group, the seal in one call |
| One replica of 16 groups and 17 shards, with 16 workers | Reserved workers, standby and live losses, silent drift |
| One replica, with five files damaged in turn | Salvage on both sides, in both directions |
| PostgreSQL with a replica set, and with two shards whose snapshot window is cut to 1 s | The way back without post-images |
| `c16ceb5` killed during the copy and after a cutover, on both pairs | The upgrade |

Each run planted drift and repaired it, and then spoiled its own record in 15 ways that its checks had to notice.

| Found | How | Fix |
|---|---|---|
| A switch made live a standby that knew it had lost rows to a damaged file, and `finish` gave up their only copy. A node told of a loss only at the start of a pass of the scrub. | Reading, then a test | A switch and `finish` ask each node that has no replica. |
| After an `abort`, the next migration never heard of rows that the source had lost. Both sides lacked them, so it cut over, and they read as absent. | The same | The same question, which also covers ranges that have been reported before. |
| A shard that came back with an old disk between its seal and the commit was opened, and served old values. A standby has no marks. One of the old side got the new cursors, which hid its loss. | The same | A commit opens only a sealed shard, and gives cursors only to a closed one. A built-in shard checks that in the same call. The other sides cost one more read of the fence in the pause. |
| A flipped bit in a blob file from before a restart was never reported. Pebble tells only the reader, and the patrol took the file's hash as it found it. The node's scrub failed there for good, and `status` said `Ready`. | A run | A read that meets it stops the shard, which salvages. |

With the four fixes, seed 4402 of the drill passed every check in 31 minutes, with 620 faults and 208 switches.

Of three bugs planted in the product, the recorder caught a seal that does not wait for the drain. It missed a closed row store that answers reads, since its calls to
the built-in engines all go through gateways. The third run timed out before it reached its bug.

With its second seed the recorder never finished on a sharded MongoDB, in five tries. We blamed load averages over 110, but it failed on idle cores too: [the reader could not regain a short snapshot window](mongodb-without-post-images.md).
On a replica set under that load, `verify` once took 12 s to list drift that `status` had counted after 3.6 s.

At `2fa5f84`, with that fixed, the second seed passed 121 of 122 checks. The last was an upgrade that the whole run's time limit cut off after 61 s. Alone it takes 97 s, and passed.
Squeezed onto 4 cores, the sharded scenario did not become ready after its rollback, with MongoDB's commits at 0.6 s. We take that for overload, and did not confirm it.

### Changed tests, read again

| Change | Verdict |
|---|---|
| The simulation cuts off the owner of lane 0.0 | Stricter: the victim now surely has work. |
| The document store's comparison uses abridged rows of 120 B | As strict. The changed byte lies in the hashed value. |
| `TestMarksSavedByURLGoOnGuarding` | Weaker: it took any refusal for a loss. Its companion demands `ErrLostData` again. |
| `logGivesOwnImages` stopped early on a sharded cluster | Sound, as no image can be missing there. It now goes on, and renews the log. |
| The change stream reader's tests no longer go through the connector | As strict, with the same bounds. `logReadsBacklog` covers the connector over several windows. |
| The throttle's | Stricter: an allowance for lulls went, and no limit was loosened. |
| The benchmark's drill repairs with `AcceptDamage` | Weaker: a finding of damage no longer failed it. It does again, though it still makes no scrub of its own. |

## Seen and left

- A paused gateway holds the calls that it was sent for 3 s, which is the p99 of that loss. Reads could be sent elsewhere after 0.6 s.
- While a disk is full, Pebble logs each failed flush, dozens of times a second. The node stops when its log next needs room.
- At 40,000 calls a second, with the load average between 150 and 400, the median call took 520 ms with no node lost. That run measured the machine, and is not reported.
