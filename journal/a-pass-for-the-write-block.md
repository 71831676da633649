# A pass for the write block, and a login for each wave

**Found by** reviewers and the developers (models). It replaces the validators that [closed collections without the block](writers-whom-roles-do-not-stop.md).

## Problem

[The write block](the-write-block.md) covers the whole cluster, so it was used only where a migration was alone there. Every later wave went without it, unasked, and so did a rollback after other data had appeared.
The closed side then took the deletes of a new user, of a shard's own user and through a router with old rights. A snapshot session that began on the earlier wave read the later one's old rows.
The validator that stood in for the block stopped no delete, and had three stalls of its own.

## Options

| Option | Outcome |
|---|---|
| The bypass for the application's one login | It stops everyone else. A router with that login's old rights still writes, and the snapshot session still reads. Kept for a wave that is under way |
| Tidemark grants that bypass after closing, and revokes it before opening | Not built. It needs `grantRole` on `admin`, which is a superuser's right, and leaves the snapshot session |
| Stand-in roles that keep the waves apart by themselves | Not built. The operator would need no role that lists collections, but the fence would then withhold rights that a user seems to have, on a live side |
| **A pass for whoever writes elsewhere, and a login for the wave in flight** | Chosen. No user has both a pass and a right to the wave, so old rights lack one of them, and no user can both begin an old snapshot and read the wave |

We had [rejected the bypass](who-went-without-the-write-block.md) because the application is one user in both waves. That was a habit of our manual, and no need: no transaction spans two waves before `finish`.

## Who decides that the block goes

It used to go by itself when a neighbor appeared. Now only an accepted risk takes away a block that is in use. A neighbor that appears under the block has never written, so keeping it stops nothing that ran.
One that appears in another database while MongoDB is live holds up the rollback, until it has a pass or the risk is accepted. That breaks our rule that no risk stands in a rollback's way. The alternatives were to stop another application, or to lose writes unasked.
The rehearsal reports it within seconds, as it does a user whom the fence cannot stop. A migration that never had the block is not asked before a rollback.

Absence of writers is no evidence: MongoDB lists no user whose roles come from a certificate, and under `fence: gateway` Tidemark lists none. So other data gets the block only if a writer there holds a pass, or the file accepts `other_writers`.
If the file accepts `shared_cluster` or `shared_database` as well, that wins, since a pasted line of names must not stop anybody's writes.

## Setting the block beside transactions across shards

We had guessed that the pass was all that an earlier wave needed. On two shards of one member, six clients then paid across shards with a pass while the side was frozen again and again:

| Design | 20 freezes | Longest payment in each |
|---|---|---|
| The pass alone, with the kills that the block already had | 12 took 0.1 to 0.2 s, and 8 took 2.3 to 7.2 s. In another run one command was still stuck when it ran out of time, with its wait killed once a second | 0.02 to 5.1 s |
| **The other collections are stopped first**, with 16 clients | 0.50 to 0.88 s | 0.21 to 0.36 s |

A shard's block waits for the open transactions, and the commit or abort of one that spans shards queues behind it. Killing the block's wait lets those go on, but lets new ones in too. So the clients themselves must stop.

| Way to stop them | Outcome |
|---|---|
| Revoke each user's role, and grant it again | Not built. A leader that dies between the two leaves a live wave without rights, the grant can undo an operator's revoke, and the gateway would answer `forbidden` |
| Queue a lock on each collection | Not built. It takes a command for each collection and shard, and works only while our own transaction holds them all |
| **Take the rights from a stand-in** | Chosen. The holders of a pass get stand-ins on shards. Any later round of the keeper gives the rights back, the gateway goes by the user's own role, and the end drops them all |

The gateway holds its batches while the state says so, and asks by plain reads, since even its aborts would queue. The state has a deadline of 3 s, after which any leader gives the rights back.
Tidemark has no right to another database's roles, and none at all under `fence: gateway`. There the operator stops such transactions, and says so with `other_writers`.
As for any fenced user, revoking a pass holder's own role on shards does nothing until the migration ends. Its stand-in must be revoked.

## What was not deleted

| Kept | Why |
|---|---|
| `shared_database` | A wave under way cannot change `app_users`, and the gateway serves the earlier wave under that same user's rights. It can get the block, and never its own login |
| `no_write_block` | While `shared_cluster` does without the block, taking this name away would only change what such a file says |
| The title of the old validator | A collection that v0.6.0 closed keeps it until the block is in use, a risk is accepted, or a cutover replaces it |

## Cost

Under an accepted risk, whom the roles miss can now insert and update, where it could only delete. TTL indexes stop on the whole cluster while the block is on. Setting it ends other applications' transactions that stay open for 0.1 s.

**Tests.** `TestNewUserCannotDeleteInALaterWave`, `TestWritersWhomRolesDoNotStopInALaterWave`, `TestSnapshotSessionFromBeforeALaterWavesCutoverMissesNoWrite`, `TestNoWriteOfAUserMadeDuringALaterWavesSwitchIsLost`,
`TestPlainDriverCannotDeleteUnderTheGatewayAsFenceInAnyMigration`, `TestPrintedCommandsGiveALaterWaveTheBlock`, `TestCheckNamesTheIndexesThatTheBlockHoldsUp`,
`TestBlockIsSetBesideAnEarlierWavesTransactionsAcrossShards`, `TestEarlierWaveGoesOnAfterALeaderHasDiedWhileItSetTheBlock`.
Two are expected to fail: `TestHolderOfAPassCannotDeleteUnderANewRole` and `TestUpgradedLaterWaveHasTheBlockAtOnce`.

**Later: a rollback that nothing could free.** With a router down, a new writer without a pass refused the rollback, and `waive` failed, since every revision had the routers read the users again. On shards the pass needs a waiver too.
A revision that only accepts a risk now changes neither side. Letting `--without-router` pass that refusal was turned down: it would stop the neighbor's writes, or drop the block, unasked. `TestRollbackGetsPastADeadRouterAndANewWriterWithoutAPass` has the case.

## The two gaps that stay

A second reader (a model) tried these by hand, on a replica set of 8.3.7.

| Gap | Tried | Outcome |
|---|---|---|
| A pass's holder is granted a role | A pass for the earlier wave's collections alone | `createRole` takes the action on a collection, and the block ignores it: the holder's insert there got error 371 |
| | Hearing of the grant from a change stream on `admin.system.users` | MongoDB opens none on `admin`. It would only shorten the gap, since the grant holds as it commits |
| An upgraded wave has no block | Putting the pass in a stand-in, which Tidemark may change | A role outside `admin` can neither hold a privilege on the cluster nor inherit a role of `admin` (error 49) |
| | Granting the pass with the rights that Tidemark has | Refused (error 13). It needs `grantRole` on `admin` |

A validator stops no delete, and setting the block without the passes stops a live wave's payments. We know of no other way.
