# Revoking a MongoDB user's own role did nothing

This bug is fixed on a live side and for [gated roles](a-gate-inside-the-users-own-role.md), and otherwise still open. **Found by** the developers (models).

**How it showed.** `revokeRolesFromUser` was acknowledged. The user went on writing, and got the role back at `finish`.

**Cause.** The user held a stand-in, and MongoDB takes the revoke of a role that is not held for done.

**Fix.** While the side is live, the user is lent its own role, with an empty role as a note of the loan. One who has the note and has lost the role or its stand-in loses all three, at the leader's next look, a freeze or `finish`.

An earlier attempt had stopped at a deposed leader's grant, which could open a closed side. But a grant fails as a whole if one of its roles is gone. So each also names a permit, a role that is made for it before the fence is confirmed, and a closing drops the permits before it lists the users.

Loans are taken back just before a rollback, outside its pause. The freeze takes any that is left.

The first version dropped the stand-ins before the notes at `finish`. The tester of this fix (a model) killed the leader in between, and the next one took that for a revoke: 7 of 13 users lost their roles for good. The notes now go first.

**Tests.** `TestRevokeOnALiveSideHolds`, which also pauses a leader after each of its looks at the fence, and `TestInterruptedReleaseTakesNoLentRole`.

**Cost.** A command for each user after a cutover, and one before a rollback. One more listing of roles in the pause. Revoking a stand-in on a live side used to hold at once, and now needs the leader's next look.

## Two looks at once

On four saturated cores a user still wrote 6 s after a revoke that had followed the cutover. The leader's round and the end of the cutover both look at the users, and reading the code gave five ways to lose the revoke. We do not know which that run met.

| Race | Fix |
|---|---|
| Both saw no loan, and the slower granted the role again after the revoke | A lender drops every other permit, and only then lists the users |
| One dropped the other's permit, which took its failed grant for done, so the cutover answered with no loan made | It tries again |
| One had read the fence before the opening ended, and took the other's loans back | Nobody recalls a loan while the side is opening |
| A new user's role was revoked between the look and the grant of its stand-in | The stand-in comes in one command with the note, and without the role |
| The cutover gave its look 2.5 s, and answered all the same | It tries for 15 s, and then warns |

The first version let a lender whose permit had gone drop the other's all the same. Over a link of 50 ms the two then stopped each other for the whole 15 s. Such a lender now stands back.

A lock within the leader would not have stopped a deposed one. `TestRevokeOnALiveSideHolds` forces the first four, and `TestCutoverAnswersOnceTheUsersHaveTheirRolesOrWarns` the last. Making loans costs one more listing of roles and of users.

## What is left

| Case | Why |
|---|---|
| The side is closed, or about to be, or the migration was aborted | The user cannot hold a built-in role there, since nothing else stops its reads and deletes. The revoke changes nothing in its record, so there is nothing to read. We tried to plant a duplicate in its list of roles, which any revoke would remove: MongoDB stores none, and it would not say which role was meant |
| An aborted copy is left beside a live wave | The role would reach that copy |
| `app_users` on a sharded cluster | Each change of their roles makes the application wait for the config servers, so a loan would add two more moments at which [a failover stops it](mongodb-one-step-needs-the-config-servers.md) |

## A second attempt: the revoke does leave a trace

We had held that such a revoke leaves no trace. That is wrong for a user with several roles: MongoDB writes the list back in a new order. On 8.3, of 200 revokes of a role that the user did not hold:

| Roles that the user holds | Order changed by the revoke | By a grant of a role that it has |
|---|---|---|
| 1 | 0 | 0 |
| 2 | 1 | 199 |
| 4 | 200 | 200 |
| 12 | 200 | 200 |

So three empty roles beside each stand-in would show that someone had tried something. It was not built, for these reasons:

- The trace does not say which role was meant, or that it was a revoke. Neither does the oplog entry, which has only the new list, nor the server's log. A counter in `serverStatus` rises, but names no user.
- Tidemark's own commands leave the same trace when two callers swap one user, or one is late. Taking the user's rights away on that evidence would stop a healthy application.
- Refusing a cutover on it would be safe but for those false alarms. It would leave the leak at `abort`, and for `app_users` on a live sharded cluster.
- The order comes from a hash table, and nothing promises it.

[The write block](the-write-block.md) does not let a user keep its own role either, since it stops no read.

**Test,** expected to fail: `TestRevokeOfAnUngatedRoleHoldsOnAClosedSide`.

## A third attempt: the profiler

A profiler's entry would name the role. With a filter for `revokeRolesFromUser`, such a revoke left no entry on 8.3. Tidemark's user may not turn it on either, and a restart turned it off.
