# A second wave shares the target, and a managed MongoDB is fenced at the gateway

## Waves

Three things stood in the way of a second migration into a database whose first collections were live.

| Obstacle | Change |
|---|---|
| `start` and each new table killed every session of the application | Only a freeze kills now: see [the stand-in roles](mongodb-stand-in-roles.md) |
| Users lost their views, and every collection made after `start` | Stand-ins follow the catalog |
| The gateway served only the latest plan | A plan carries the tables of finished migrations into the same target URL, and the gateway sends those there |

A rollback still ends the first wave's open transactions, if their user can write to the second wave. Sparing them needs proof that no transaction has written to a migrated collection.
`$currentOp` does not say which collections a transaction has touched, and its listing can miss one. An exclusive lock on each collection would be proof, but costs a command for each in the pause.

## The gateway as the fence

Atlas has no `usersInfo` or role commands, so nothing there can refuse a plain driver. The gateway's transactions never depended on roles: each writes a guard and reads the fence from the same snapshot.
`fence: gateway` therefore only leaves out the work on users and routers.

A writer on a plain driver that followed the route's long poll lost 17 acknowledged writes in one rollback, which the proof put on record. These ways to stop that were weighed:

| Option | Why not |
|---|---|
| A validator that refuses everything | It sees no deletes, and costs a command for each collection in the pause |
| Hold writes while the route says `switching` | A write may be on its way, or its process paused |
| Take the user's rights in the service's console | It is manual, and the pause would last as long as the service takes |
| **The application reads the fence and writes a ticket, as the gateway does** | Chosen. It needs no new code, but makes `step` and the tickets' names a contract, which a test pins |

The gateway's fence is a setting, and is not detected. A fence that fell back to stopping nobody when a privilege was missing would lose writes without anyone having chosen that.

Ending abandoned transactions needs no right to others' sessions, since all of Tidemark's processes log in as one user. `appendOplogNote` comes with the `backup` role.
We tested with stock servers and the built-in roles that Atlas's manual lists, and not on Atlas.
