# MongoDB is closed to every user by a stand-in for each role

## Problem

The fence took roles only from the users in `app_users`. A user that was made after `start` kept writing through a rollback, and those writes stayed on MongoDB.
The fence's own roles also dropped `authenticationRestrictions`, so an address that MongoDB refused could log in from `start` on, and still after `abort`.

By reading we found three more faults of the same record of "each user's own roles". `finish` gave roles back to a user who had since been demoted, or dropped and made again.
A privilege that was revoked from a role lived on in the copy. And a collection that was made after `start` was closed to everyone, migrated or not.

## Options

MongoDB has no way to deny, so nothing stops a user whom Tidemark has not yet seen.

| Option | Why not |
|---|---|
| `setUserWriteBlockMode` | Covers every database, and lets reads through |
| A validator that refuses everything | Lets deletes and reads through |
| Refuse a switch until the file names every writer | The file cannot change after `start`, so a rotated password would block the way back |
| The old roles, for every user | Five durable commands in the pause for each user, and the record in `_tidemark` still goes stale |
| **A stand-in for each role** | Chosen |

A user holds `tidemark_fence.for.ROLE` in place of `ROLE`. The roles that open the side are granted to the stand-in, so a switch costs commands for each distinct role and none for each user.
What a user is owed is read from the stand-ins that it holds. So `updateUser` and `dropUser` mean what they always did. The list in `_tidemark` is only a copy of that.
We first dropped the list, and then saw that the released script for lifting the fence by hand would have given nothing back before it dropped the stand-ins.

On a busy shared machine with two shards, a freeze and a close took 65 ms together with one role, 67 to 83 ms with 50 users of that role, 125 ms with 11 roles, and 410 to 620 ms with 41 (two rounds each).

A role has room for one list of restrictions, and a login must meet the list of every role that it inherits. Merging lists would turn "and" into "or".
So each list gets a role with no privileges, named by its hash, and the stand-in inherits those.

## Users who come later

The leader lists users and roles twice a second, and the freeze lists them again. So a new user can write to a closed side for up to about a second, and that goes on record as a foreign write.
It cannot write past a freeze that has seen it. `TestNoWriteOfAUserMadeDuringASwitchGoesUnnoticed` makes users throughout both switches, and finds each acknowledged insert on the live side or on record.

MongoDB has no way to refuse such a user sooner. A validator that tests `$$USER_ROLES` is accepted, but on 8.3 it fails to evaluate for every writer. One that refuses everything would need
`bypassDocumentValidation` for replay and a `collMod` of each collection in the pause, and would not stop a delete.

A role of `admin` that reaches the collections covers other databases too, and taking it would need rights to all of them. A writer with such a role blocks the switch by name.
A `dbOwner` is fenced although it could be called an administrator, because applications are often given that role.

Listing the users of every database needs `viewUser` on the cluster, which earlier manuals did not ask for. Refusing without it would have stopped the way back of every migration under way.
So `check` refuses only a new migration without it. In one that is under way the fence covers the users of the migrated database and of `admin`, and `check` prints the grant.

## Less killing

`start` and the close after a freeze used to kill every session of the application. Neither needs to. MongoDB checks a cursor's rights again at each `getMore`, change streams included,
which a test now holds it to. A transaction that was open at `start` and wrote to a migrated collection is a foreign write. Only the freeze kills now, and only the sessions of writers.
That lets a second migration start beside the live collections of the first.

## What is left

`revokeRolesFromUser` of a role that has been swapped does nothing, and gives no error, [except on a live side](a-revoked-role-stayed.md).
