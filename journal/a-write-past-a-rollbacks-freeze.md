# A rollback went ahead over writes that its freeze had missed

This bug is smaller, and still open. **Found by** the tester of clients' records and the developers (models).

**How it showed.** Users who were made all through four rollbacks of a sharded MongoDB lost 255 of 1,177 acknowledged inserts. A plain driver under `fence: gateway` lost its deletes on any deployment.

**Cause.** [The roles and the shutters miss some writers](writers-whom-roles-do-not-stop.md), and the rollback never looked whether they had.

**Fix.** Just before the pause the leader opens a change stream of keys alone. Once replay has drained, it reads that to the present and lists the users again.
A write past the freeze, or a user who has since been given the right to write, gives the rollback up. MongoDB stays live, so the write is kept. The same users then lost 0 of 860: each rollback was given up, and went through once they had stopped.

**Tests.** `TestRollbackIsGivenUpOverADeleteInItsPause`, `TestLookoutFindsWhomAFreezeMissed`, `TestLookoutGoesOnWithoutTheConfigServers`.

**Cost.** On a busy machine, 20 ms before the pause on a replica set and 120 ms on two shards. The look takes 15 to 45 ms, beside the close and the seal, which take about as long.
A writer who ignores the fence, an administrator or a TTL index too, must stop before a rollback can succeed.

## What failed

| Attempt | Outcome |
|---|---|
| Having the stream watch for added shards, as replay's does | The look took 150 ms, waiting for the config servers |
| Shutting a sharded cluster before the decision | Its `collMod`s take turns: on a busy machine one took 0.3 to 0.4 s and eight 1.3 to 1.8 s, of a pause of 2.5 s. Beside a frozen config secondary one hung with its collection shut |
| A shutter that lapses by itself, and so could come late without harm | A validator keeps the `$$NOW` of the moment at which it was set. With `$$CLUSTER_TIME` in one, the first insert left the shard without a primary, on 8.3 |

## What is left

A writer whose first write, and whose role, come after that look is taken until the collections are shut, or for a delete until its role is swapped.
The look cannot come later than the decision, and nothing that MongoDB offers shuts many sharded collections within a pause. `TestUserMadeWithinThePauseCannotWriteBehindRouters` is expected to fail.
The list of users has 300 ms, since silent config servers would otherwise hold both sides closed. The log is read however long that takes.
