# A closed copy keeps its name

**The problem.** The write block stops only writes that change something. A user whom the roles miss still reads the closed copy, and its update or delete that changes nothing there is acknowledged.
Such a user has just been made, is defined on a shard, has its roles in a certificate, or sits behind a router with old rights. Only a view refuses all of that, so the copy would have to stand under a private name, with a view under its own.
[An earlier try](no-collection-refuses-a-delete.md#the-copy-under-a-private-name) failed because inserts took the name while it was free. Behind the block they cannot.

## What MongoDB allows, on 8.3.7

| | Replica set | Two shards of one member |
|---|---|---|
| To hide the collections, 16 at a time | 900 in 0.9 s | 300 in 11 s |
| To bring them back | 900 in 2.0 s | 300 in 19 s |
| Trades that failed, of 40 behind the block | 0 | 0 |
| Trades in which an `$inc` of an existing row was acknowledged and matched nothing | 20 of 40 | 28 of 40 |
| Trades in which a read of that row found none | 20 of 40 | 26 of 40 |

Each is one run on a busy machine, and the client sent a call every 2 ms. By those figures 900 sharded tables take about a minute to come back, and replay can write to none of them meanwhile.

| Question | Answer |
|---|---|
| Can a late rename hide a live collection? | Yes, even by UUID, which a rename keeps. It cannot if it has to replace an empty collection by that one's UUID |
| Can a late drop of the view hit the live collection? | Yes, since a view has no UUID. [An abort's views](a-view-in-an-aborted-copys-place.md#a-view-has-no-uuid) stall for the operator after a crash, which before each cutover would not do |
| Is there a drop that cannot? | `drop` of `system.views` takes a UUID, on shards too, and removes every view in one command. It needs a new privilege, and takes the application's views along |
| Can administrators go on reading under the public name? | Yes. A view of the copy that tests `$$USER_ROLES` fails for all others, also for a key that is absent. It takes no index and no write from them |
| What does a change stream show? | One `rename` each way, and the rows under the name of their time. The reader has to follow both names |
| Is the private name closed? | No. It keeps out a misrouted application, and not a user who looks for it |

## The prototype

Commit 89845c66 has it. The plan says whether the names are private, so a revision stops replay under the old ones, and the keeper then trades them. `Store.NameOf` alone knows what a collection is called, and the catalog and the log give public names.
A cutover first brings the names back, and they are hidden again 20 s after a rollback. A migration of one table went through two cutovers, two rollbacks and an abort, on a replica set and on shards. Each `cutover` took 0.6 to 1.4 s with its trade.

Of 22 end-to-end tests, every thirtieth of 647, 18 passed unchanged. Three use the copy under its public name as an administrator, for a write, its indexes or its sharding, as the manual lets an operator do. One met a bug of the prototype's.
We had feared far more, and the view that lets `root` read may be why. The prototype is not fit to ship:

- A crash after the drop of `system.views` loses the application's views, and `check` does not ask for that privilege.
- It hides nothing if the file has `readers`, and does not ask whether the block is on, without which an insert takes the name.
- It takes someone's drop of a private copy for that of its own empty collection.
- No fault was tried during a trade.

## The choice

The copy keeps its name. The trade leaves the name free for a moment, and the block lets pass any update or delete of a collection that does not exist.
Today a missed user's write that would change a row is always refused. With the trade it is acknowledged and lost in half of the trades or more, with no record.
The seconds after a rollback, when a driver that follows the route sends its late writes, would stay as they are, and the first trade would follow soon after.

It would pay for a user who is missed for good, as one with a certificate's roles is.

## Refusing a cluster that has such a user

A second reader (a model) tried these by hand, on a replica set of 8.3.7 with TLS. A login with `readWrite` in its certificate read behind the block, and its delete of an absent row was acknowledged. `usersInfo` did not know it.

| Evidence for `check` | Outcome |
|---|---|
| `allowRolesFromX509Certificates` is off | It is on by default, cannot be changed while the server runs, and Tidemark's user may not read it. Every cluster with TLS would need a restart, whether or not it has such a user |
| The connections in `$currentOp` | An idle one does not name its user, so this sees a login only in the middle of a command |
| The sessions in `$listLocalSessions` | It names the login, but needs a new privilege and does not show its rights. It would refuse every administrator who logs in by LDAP or OIDC, and miss a job whose session has ended |

None was built. Each would leave the new user, the shard's own user and the router with old rights as they are.

**Tests,** expected to fail: `TestNewUserCannotUseAClosedCopyBehindTheWriteBlock`, `TestUserWhomTheFenceCannotSeeCannotReadAClosedCopy`.
