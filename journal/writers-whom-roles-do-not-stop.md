# Writers whom MongoDB's roles do not stop

[The write block](the-write-block.md) has since closed what this entry leaves open, where a migration has the cluster to itself. **Found by** the tester of clients' records and the developers (models).

**How it showed.** After a rollback MongoDB acknowledged writes that never reached PostgreSQL: from a user who had just been made or granted a role,
through a router that could not read fresh rights, and from a plain driver under `fence: gateway`.

**Cause.** MongoDB can grant a right but cannot deny one, so the fence must find each user, and each router must hear of it.

**Fix.** From its first freeze on, a closed side's collections have a validator that refuses everything, which the shards enforce. Earlier attempts had listed five obstacles:

| Obstacle | Answer |
|---|---|
| It needs `bypassDocumentValidation` | `check` asks for it. A migration that began without it goes on unshut, until it is granted |
| A bypass turns off the rules of spelling, and an operator's own validator | Replay reads back what it wrote to a table with such rules. Commands are cut where a collection has a validator of its own |
| An older worker sends no bypass | All nodes run one version. The state says when to bypass, and a barrier follows it |
| A deposed leader's `collMod` could shut a live collection | The sender reads the fence again and undoes its own command, even if it has been cancelled. The leader looks twice a second. The gateway holds a write that meets the validator |
| In the pause it needs the config servers for each collection | A `collMod` took 4 to 7 ms on a replica set, and 106 to 145 ms on two shards. So the freeze shuts a replica set, and a sharded cluster is shut once the rollback is decided |

The freeze shuts last and an opening opens first, so an application that obeys the roles or the tickets meets no new error.

The tester of this fix (a model) found three stalls that shutting within the freeze had brought:

| Stall | Now |
|---|---|
| MongoDB changes no validator during an index build, so every rollback was given up | That collection is shut when the build ends |
| A build that began on a shut collection kept a rollback that was given up from opening it | The opening calls that build off. It is seconds old |
| Under `fence: gateway`, which can kill nobody, a report's transaction made the rollback give up, and then held a shut collection | If a long transaction holds any collection, the freeze shuts none, and the rollback goes on as it used to. One that begins within the pause of a rollback that is then given up still holds writes until it ends |

`TestIndexBuildHoldsUpNeitherAFreezeNorAnOpening` and `TestReportUnderTheGatewayAsFenceHoldsUpNoSwitch` show these. The second is expected to fail at that last case, which we kept: without the shutter, plain drivers lose writes in every rollback.

`check` now also refuses a writing role that is named as an LDAP or OIDC group is. It goes by the name, since the server's settings need further rights. A missing `viewUser` now blocks a switch in a migration under way.

**Tests.** `TestClosedCollectionsRefuseWhomTheRolesMiss`, `TestFreezeOfAReplicaSetLosesNoInsertOfAPlainDriver`, `TestReadersTransactionDoesNotKeepAShutterDown`, `TestCutoverWaitsForAShutterThatIsStillComingDown`, `TestNoWriteOfAUserMadeDuringASwitchGoesUnnoticed`.

**Cost.** A new privilege. One `collMod` for each collection in a rollback, and one before the next cutover. An administrator must bypass the validator to write to a side that was rolled back.
A later cutover is refused while an index is built on a shut collection, or a sharded `collMod` is still under way. Replay copies each command once more after a rollback.

## What is left

Each of these writes goes on record as foreign.

| Trigger | Why | Test, expected to fail |
|---|---|---|
| A delete by anyone whom the roles miss | See below | `TestWritersWhomRolesDoNotStop`, `TestRouterThatCannotReadRightsKeepsAClosedSideClosed` |
| On a sharded cluster, anyone whom the roles miss begins to write between [a rollback's last look](a-write-past-a-rollbacks-freeze.md) and the shutting | Shutting in the freeze was built for `fence: gateway`, and taken out. With one config secondary locked for a backup, a `collMod` hung for all of 35 s, and cannot be called off: a rollback that was then given up would leave the live side shut | `TestUserMadeWithinThePauseCannotWriteBehindRouters` |
| A new user writes before the first cutover, or anyone whom the roles miss does just before a cutover | Shutting from the start was built, and kept for `fence: gateway`, whose released manual lets nobody else write. Elsewhere it refused the administrators, whom that manual leaves alone, and a validator cannot tell users apart | `TestWritersWhomRolesDoNotStop` |
| A user who is defined on a shard deletes there | No router lists such a user, and Tidemark has no login on the shards. With two shards MongoDB itself refused one who lacked `directShardOperations`. Its writes in a pause give the rollback up, and its inserts and updates meet the shutter | `TestUserOfOneShardCannotWriteToAClosedSide` |

Shutting from the start costs a `collMod` for each collection as the copy begins, and the copy then copies each command once more.

A secondary that is behind at a rollback also serves reads until it has caught up (`TestSecondaryThatIsBehindRefusesReadsOfAClosedSide`). It checks rights by its own copy, which only its oplog can change.
One that is cut off from Tidemark and its primary looks like one that is dead. So the only fix is to refuse a rollback without every member, [which was itself a bug](dead-secondary-blocks-rollback.md).

A narrower refusal was built and not kept. Before a rollback it asked each secondary whether the application was logged in there, and refused only if such a one stayed behind for 5 s. A member that was silent for 1 s counted as down.
It never refused: on 8.3, `$currentOp` names the user only of a connection that is running a command, so a reader between two reads is unseen. Listing sessions needs a privilege that the manual does not ask for.
Refusing for every secondary that is behind would take the rollback from an application that reads only the primary, whenever a member is locked for a backup.

**Tried for deletes,** on 8.3:

| Attempt | Outcome |
|---|---|
| A validator that refuses, or one that fails to evaluate, as with `$$USER_ROLES` | Neither runs on a delete |
| `collMod` to a capped collection or a view | Refused |
| Renaming the collection, and making a view in its place | The view refuses deletes. But between the two commands the name is free, and a delete is acknowledged that removes nothing. A late rename would take a live collection away |
