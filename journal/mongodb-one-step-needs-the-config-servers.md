# A switch needs MongoDB's config servers for one step, and cannot do with less

## Problem

With the config servers' primary frozen in a rollback, the drill's payments were refused for 14 s, in four of nine runs. Almost the whole rollback needed that primary:

- The freeze dropped the roles that write, and the close later dropped those that read.
- The freeze waited for the config servers' clock, for the sake of a router's own change stream.
- The merged stream asked them after each batch whether a shard had been added.
- Giving the attempt up needed them too, to make the roles again.

Outside a switch, a gateway stopped serving once its copy of the application's rights was 5 s old.

## Options

We read `cluster_user_management_commands.cpp`, `authorization_session_impl.cpp` and `shard_registry.cpp`, and tried each claim on 8.3.7.

| Option | Outcome |
|---|---|
| A fence on the shards: a validator, a rename, `setUserWriteBlockMode` | Each goes through the config servers. With their primary frozen a `collMod` had not been applied after 5 s, so it could no more open a side than a grant can |
| A hold by locks that lapses by itself | It also lapses in a failover, so safety would rest on it. Not tried |
| Drop the roles on the config servers directly, before the pause, and then have each router forget only the application's users | Worked, and is unsafe: see below |
| **Change the roles once, and need no config server afterwards** | Chosen |

**The option that looked complete.** Tidemark's user can log in to the config servers, and `explain` gives their addresses. A role that is dropped there stays in the routers' caches, so the application feels nothing.
A `revokeRolesFromUser` with `w: 2` then fails on the router within a millisecond, and makes it forget that one user. With the config primary frozen, every command of a freeze still answered in 2 to 65 ms.

But the application's next write waited 27 s for its rights before it was refused. With no config server to answer, the wait ended after 32 s and **the write passed the check of its rights**:
a router that cannot read a user goes on with what the connection had. So a router is closed only once it has read the closed rights, and going on before that would rest on a timeout of MongoDB's.
A cutover has the mirror of this. A router opens only by a read, and a grant whose answer is lost may land later, so it cannot be taken back without the config servers.

The old fence had the same hole, for any user who made no call through a router after the freeze. `hello` with `saslSupportedMechs` makes a router read a user without its password, and the freeze now sends it for each.

## What was built

- Behind routers the freeze closes reads too, so a rollback changes roles once. Plain reads are refused for the length of the drain, where they were served. The gateway's go on.
- Everything that only looks, at users or at routers, comes before that change.
- If the config servers take over 300 ms to list the shards, the stream asks every router which shards it knows. The loss of one process leaves one of the two answers.
- A role command carries no deadline. In the first drill after the other changes, a `dropRole` had been applied but not answered. At its deadline the router forgot every user, read the closed rights from a secondary, and refused payments for 11 s.
- The freeze no longer writes the guards on other shards, which no replay can hold while the side is live. After a chunk of theirs had moved, that write needed the config servers for its route, and cost one drill 14 s.
- A gateway goes by its last rights for up to a minute, and reads them while it is idle too.

## What is left

A primary that is lost between the change of roles and the routers' reading of it still costs the config servers' failover. On a machine with a load average of 130 to 260, that befell one of 60 switches
in which the drill froze that primary, and payments waited 14 s. The drill at first excused this case, and [now fails on it](the-drill-on-real-databases.md#two-excuses-that-could-hide-a-miss). The step grows with the number of distinct roles, of which the drill has one.

A rollback that has closed the routers, and then runs out of time for another reason, also needs the config servers to reopen them. We left that, since it takes a second fault or a full machine.

A frozen config server can also stall an application by itself. Any change in a replica set makes routers and shards read the list of shards again, and all their work waits for that read.
The drill's twin once waited 20 s so, after two config failovers in a row. Seven single freezes of 24 s, with no Tidemark, stalled nothing.
