# What `check` missed about arbiters and Atlas

**An arbiter.** MongoDB prepares no transaction on a shard that has one, and the lanes' cursors are set in one transaction across the shards. `check` passed, and error 148 was retried for ever.

| Option | Outcome |
|---|---|
| Ask a router | I found no command of a router that names arbiters |
| Try a transaction across the shards | `check` may change nothing. In each rehearsal it would leave prepared tickets for a frozen primary to hold |
| Send `hello` to each shard, which needs no login | Chosen. It is part of `check`, so it also refuses a switch before the pause |

A cluster of one shard is not refused. Where the shards are out of Tidemark's reach, `check` takes a second longer and finds nothing. Error 148 then halts the work by name, and a rollback waits until the arbiter is replaced.
`TestShardWithAnArbiterIsRefusedByName` passes a healthy cluster first, and then makes a member an arbiter.

**Atlas.** By its manual, its `enableSharding` role lacks `moveCollection`, and Free and Flex clusters allow neither fence. `check` advised five built-in roles whatever was missing.
It now advises only those that the user lacks, and otherwise a custom role with the missing actions, and says M10 or larger. `TestCheckAdvisesNoRoleThatAManagedUserHas` gives it such a login. Nothing was run on Atlas.
