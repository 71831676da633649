# Fencing MongoDB

Times are from a shared 32-core machine under a load of about 30, MongoDB 8.3, one-member sets.

## Our own writers: guards

Under snapshot isolation a read conflicts with nothing, so reading "the fence is open" protects no transaction.
Each of ours writes one guard (its lane's cursor, or one of 256 tickets) and reads the fence and its gates from the same snapshot.
Whoever changes the fence or a gate then writes every guard, which waits out or dooms each transaction that saw the old value.
Copies of the gate for each table would have needed thousands of documents and a second mechanism for the gateway. Shared tickets serve both.

A paused worker's open transaction would hold its guard for 60 s. Our session ids start with a fixed prefix, so whoever is blocked finds
such transactions in `$currentOp` and kills them: after 1 s for a lane or gate, 40 ms for a fence. Killing is always safe, so the clock only decides who tries.

## The application: roles

| Option | Why not |
|---|---|
| `setUserWriteBlockMode` | Covers every database, lets reads through, and a late command can undo it |
| A validator that refuses all | Does not stop deletes or reads, and needs a `collMod` for each of 900 tables |
| Revoke and grant the user's own role | A late grant reopens a closed side |
| A role named after the attempt | A late opener makes it again |

None of these was built. The role that opens a side has a random name. The opener makes it, checks that the fence still stands, and then grants it.
The closer moves the fence, lists the roles and drops them. Either the opener sees the new fence, or the closer sees the role and the grant fails.

A server without access control has no roles, so it is refused. One that lets users log in but enforces nothing is refused too.

Dropping the role is not enough, since a command is authorised only as it starts and a commit not at all. So a freeze clears each router's cache,
waits for the commands then under way (killing them at the shards, because one killed at the router could leave a request in flight),
and kills the users' sessions. `$currentOp` alone is no proof: it lists running commands and idle transactions in two passes, and one can slip between them.

## What measuring found

| Step, ms | Seal | Open | Freeze | Drain | Close |
|---|---|---|---|---|---|
| Replica set, first version | 118 | 331 | 122 | 11 | 113 |
| Replica set | 51 | 40 | 51 | 49 | 52 |
| Two shards, first version | 123 | 300 | 180 | 1,343 | 133 |
| Two shards | 57 | 60 | 82 | 68 | 88 |

- **Linearizable reads took about 100 ms each**, the length of the journal's timer. A read-only transaction with a majority commit gives the same proof at once.
- **The sharded drain took a second although every shard had a fresh oplog note.** A router's change stream also waits for the config servers, which notes do not reach.
  One write there cut 980 ms to 30. A read of `config.mongos` after a later cluster time makes them write a no-op, and needs no new privilege.
- **Routers were first given 1 s to answer.** Under the race detector, logging in took longer and a freeze failed. Closing now waits 5 s, or as long as its caller does.
  Opening still waits only 1 s and goes on without the router, so a dead one cannot block an abort.
