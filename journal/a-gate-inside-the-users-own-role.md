# A gate inside the user's own role

**The problem.** Three leaks had one cause: the application held `readWrite`. The fence had to take that role away, so [a revoke did nothing](a-revoked-role-stayed.md) on a closed side.
And it covers the whole database, so its holders could [spoil the record](rights-that-mongodb-cannot-withhold.md) and [read a copy that an abort had kept](abort-dropped-a-last-copy.md).

**Design.** The user holds a role of the operator's, which has nothing on the migrated collections. `tidemark_grants.ROLE` says what it should have there.
The leader keeps a gate, which spells that out on each migrated collection. An opening inherits the gate and is granted to the operator's role, with the names and the order that already stop late callers.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the rights come from | A second role, found by its name | Moving the held role's own privileges aside: revoking a privilege would then do nothing, which is the same bug one level down |
| Who names the collections | Tidemark | The operator: each table that joins would be refused until someone granted it |
| When they are spelled out | At the leader's looks | In the opening, which would need a listing of the views in the pause |
| What `finish` leaves | The gate's privileges, in the role | The grants themselves. They would reach the stored plans, and the copy of an earlier attempt |
| Users who hold `readWrite` | Refused at `start`, as a risk that can be accepted | Converting them. Tidemark would have to invent the operator's roles, and a revoke of the old one would still do nothing |

**The stand-ins stay.** The plan was to delete them, with loans and witnesses. They have three jobs that a gate cannot do:

- Someone can be granted `readWrite` at any time. The write block stops no read, so only taking the role closes the side to that user.
- A migration that v0.6.0 began goes on with no step, since none of its users changes.
- On shards, an earlier wave's users are paused through theirs while the block is set.

So the three leaks remain for such users, and the known issues say so. A gate for the earlier wave's collections would end the third case.

**Cost.** One replica set on a busy machine, one role with the grants of `readWrite`, three runs each, in milliseconds:

| Step | 20 tables, `readWrite` | Gated | 900 tables, `readWrite` | Gated |
|---|---|---|---|---|
| Seal and open | 35 to 48 | 33 to 37 | 48 to 84 | 70 to 122 |
| Freeze and close | 55 to 64 | 43 to 47 | 126 to 136 | 273 to 345 |
| One look at the users | 5 to 6 | 7 to 8 | 22 to 27 | 130 to 200 |
| The gateway's reading of rights after `finish` | 1 | 2 to 3 | 2 to 3 | 4 to 20 |

`rolesInfo` repeats the gate for every role that inherits it, so a listing has nearly five copies. Past 32 MiB it fails on 8.3, and a side that had just opened could then never close. The roles are then read one by one.
A closing needs only one of those copies. Listing the names first would spare it the rest, for one more round trip in every pause, and was not built.
During the migration the gateway reads the grants, and skips a gated role that has no rights of its own. One that has some took 12 to 18 ms at 900 tables.

**Wrong first versions**, each found by reading:

- Only `finish` copied the gate into the role. A late look at the users, which drops Tidemark's roles once it sees the end, could come first and lock the application out for good. Whoever drops the gates now copies them first.
- A closing also had the gates follow. That confirms the fence, which fails once an abort has begun.
- The server reports a role with all that it inherits, so on a live side the gated role looked like one to take away. The openings are now subtracted.

**Tests.** `TestGatedRoles`, `TestGatedRoleServesEveryStageOfTwoWaves` and `TestPrintedCommandsGateTheUsersRoles`. The drills' application has a gated role. Most other tests still hold `readWrite`, and so exercise the stand-ins.

## Before this is merged

The whole suite has not run on this change.

| State | Tests |
|---|---|
| Pass | 74 of the connector's tests of the fence and of access; 53 of `test/realdb`, among them those of users and waves; the walk-through; five short drills with a gated application; the eight upgrades from v0.6.0 on real databases |
| Failed once, cause unknown | `TestEveryFigureRunsAtATinySize/families`, whose application now has a gated role. Its steady stage measured nothing, at a load of 104 |
| Not run | `TestShortRunThatLosesTheConfigPrimaryAtAnyMoment`, upgrades from older releases, `test/e2e`, and the rest of `test/realdb`, where about 20 tests read what `check` or `start` prints |

Left to do:

- Make `gated: true` the default of `test/realdb`. No restore, `leave` or use of claims has been tried under a gated role.
- Show that the tests of the three wrong first versions fail without their fixes. The three leaks' own tests have twins with `readWrite`, which do fail.
- Refuse a cutover for an ungated role that was granted after `start`. That needs a mark in the record, so that it spares the migrations of earlier releases.
- Cut the cost of the listing for hundreds of tables.
