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
| A hold by locks that lapses by itself | Tried with plain commands, and unsafe: see below |
| Drop the roles on the config servers directly, before the pause, and then have each router forget only the application's users | Worked, and is unsafe: see below |
| **Change the roles once, and need no config server afterwards** | Chosen |

**The option that looked complete.** Tidemark's user can log in to the config servers, and `explain` gives their addresses. A role that is dropped there stays in the routers' caches, so the application feels nothing.
A `revokeRolesFromUser` with `w: 2` then fails on the router within a millisecond, and makes it forget that one user. With the config primary frozen, every command of a freeze still answered in 2 to 65 ms.

But the application's next write waited 27 s for its rights before it was refused. With no config server to answer, the wait ended after 32 s and **the write passed the check of its rights**:
a router that cannot read a user goes on with what the connection had. So a router is closed only once it has read the closed rights, and going on before that would rest on a timeout of MongoDB's.
A cutover has the mirror of this. A router opens only by a read, and a grant whose answer is lost may land later, so it cannot be taken back without the config servers.

The old fence had the same hole, for any user who made no call through a router after the freeze. `hello` with `saslSupportedMechs` makes a router read a user without its password, and the freeze now sends it for each.

**The hold by locks.** An open transaction reads a collection on each shard, and a `dropIndexes` of no index queues behind it, so that every write queues too. That held writes on both shards, also with the config primary frozen.
But 0.9 s after one shard's primary stepped down, a held write was acknowledged, and 5 s later the holder's command had still heard nothing. PostgreSQL would have opened beside it. We built nothing on this.

## What was built

- Behind routers the freeze closes reads too, so a rollback changes roles once. Plain reads are refused for the length of the drain, where they were served. The gateway's go on.
- Everything that only looks, at users or at routers, comes before that change.
- If the config servers take over 300 ms to list the shards, the stream asks every router which shards it knows. The loss of one process leaves one of the two answers.
- A role command carries no deadline. In the first drill after the other changes, a `dropRole` had been applied but not answered. At its deadline the router forgot every user, read the closed rights from a secondary, and refused payments for 11 s.
- The freeze no longer writes the guards on other shards, which no replay can hold while the side is live. After a chunk of theirs had moved, that write needed the config servers for its route, and cost one drill 14 s.
- A gateway goes by its last rights for up to a minute, and reads them while it is idle too.

## The opening waited for more than the election

An acceptance check (a model) still saw pauses of 18 to 24 s. The routers' logs showed two waits of Tidemark's own.

- The config servers answer a role command only once a majority has it. After a frozen primary, that was up to 8 s after the election. The opening waited so for `createRole`, although the application needs no majority there.
- Each of the openings that had begun meanwhile then granted a role of its own. The next rollback dropped about two dozen, and so needed the config servers for 1 s, where one role takes 30 ms.

A caller now takes the role that another has made and is waiting for, confirms the fence on the shards, and grants it. The grant follows the role in the config servers' log, so a failover undoes both or leaves the role for a closing to find.
A rollback first waits until the config servers have the present, so no such role can turn up after its listing. On a live side the leader drops every opening after the first that is granted.

| Rollbacks that were given up, with default elections | A new config primary after | A majority's first write after | The pause |
|---|---|---|---|
| Before, two runs | 11.8 and 11.9 s | 17.7 and 17.9 s | 18.7 and 18.1 s |
| After, five runs | 11.6 to 11.8 s | 17.5 to 17.8 s | 12.1 to 12.5 s |
| After, two runs in which a router's read of rights was on its way to the frozen member | 12.0 and 12.2 s | 18.0 and 18.1 s | 30.1 and 27.8 s |

In the last two, one router served nothing of Tidemark's until MongoDB gave that read up, and the other had been told by 13.1 s. In the one whose payments we traced, their transactions hung at the first router and kept their locks. No command calls such a read off.

Making the role before the pause would save a further half second. We left that, since each rollback would then have a spare role to drop, and a drop makes a router forget every user.

**Tests.** `TestOpeningNeedsNoMajorityOfTheConfigServers`, `TestCallersThatOpenAtOnceLeaveOneRole`. **Cost.** None that was measured.

**That let a failover undo an opening that `cutover` had reported,** as the tester of the change (a model) found. The leader made it again 2 s after the election, but told no router, and in 2 of 13 rounds one went on refusing for over 11 s.
It now tells them: `TestRoutersHearOfAnOpeningThatIsMadeAgain`. The application is still refused from the failover until then.

## What is left

A primary that is lost between the change of roles and the routers' reading of it still costs the config servers' failover. On a machine with a load average of 130 to 260, that befell one of 60 switches
in which the drill froze that primary, and payments waited 14 s. The drill at first excused this case, and [now fails on it](the-drill-on-real-databases.md#two-excuses-that-could-hide-a-miss). The step grows with the number of distinct roles, of which the drill has one.

A rollback that has closed the routers, and then runs out of time for another reason, also needs the config servers to reopen them. We left that, since it takes a second fault or a full machine.

A frozen config server can also stall an application by itself. Any change in a replica set makes routers and shards read the list of shards again, and all their work waits for that read.
The drill's twin once waited 20 s so, after two config failovers in a row. Seven single freezes of 24 s, with no Tidemark, stalled nothing.
