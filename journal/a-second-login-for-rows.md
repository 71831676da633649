# A second login for the work on rows

**Problem.** [A table's owner can have a function run with Tidemark's rights](an-owners-function-ran-as-tidemark.md), and the confinement that narrows this makes and drops a function and a view for each batch. Both are still so. This entry says why no refusal ends the first, and how far a second login has got on the branch `logins`.

## A refusal would not end it

The idea was to refuse just the tables that can run a less privileged user's function, and to delete the confinement. That needs the catalog to say which tables those are. It does not.

| The owner's table | What happens on PostgreSQL 18 |
|---|---|
| Has a check that calls the server's `query_to_xml` on a query's text | The catalog shows no function of the owner's. Replay ran one as the migration's user |
| Has a check that calls a `SECURITY DEFINER` function, which is what a refusal would have advised | The function left a cursor `WITH HOLD`, and replay's commit ran that as the migration's user |

Both ways were unknown before, and are now cases of `TestOwnersFunctionGetsNoOtherRightsFromThePlannerOrTheGateway`. Each could be stopped by itself, but the owner also acts after the check: replacing a function takes no lock on the table, and building an index takes none that a scan waits for. And the refusal would fall on every table with a trigger that stamps a date.

It follows that a setup with no such function today needs the second login as much as any other. Only one whose tables' owners already have all of the migration's rights can do without.

## What the branch has

The URL takes `rows_user` and `rows_password`. Every pool but the control pool then logs in as that user, and nothing is confined. An administrator makes it a member of the tables' owners and of the application's users, and lets it set `session_replication_role`. The fence treats it as a reader that may also write: it is lent `SELECT` and `INSERT` on the closed tables, and the guards pass it.

We expected a rewrite of the gateway and of replay. Neither one's statements changed, since everybody may already read Tidemark's schema and the fence already lends rights to readers.

In `TestRowsLoginKeepsAnOwnersFunctionFromTheMigrationsRights`, none of the four known ways gets the migration's rights from a scan, the gateway or replay. Nor does a function that reads a closed table. A batch makes no object in the catalog.

We ran 65 of the connector's tests, on replay, the gateway, loans and owners. All pass without the login. With `TIDEMARK_TEST_ROWS_LOGIN=1`, which gives it to every fixture, 58 do.

| Tests that fail with it | Why |
|---|---|
| 3 | They want the function to run as the owner itself |
| 1 | It expects the catalog to swell |
| 1 | `check` advises granting the application's user to the migration's, and not to the new login |
| 1 | `TestTransactionReadsItsOwnNewRowUnderGrantsOnColumns` is denied its table. It seems to need a right that only the migration's user has |
| 1 | `TestGatewayHasTheSettingsOfTheUserThatItActsAs` misses a warning of `check`. We did not find out why |

It has not been run through a whole migration, on a standby, or across an upgrade.

## Why it is not in the product

As an option it would leave the default as it is, and as the default it would not yet end the leak. The first three of these were seen in a trial, and the rest come from reading.

1. A cutover, and the check of foreign keys in `replay/vet.go`, still plan queries on the tables in the control pool. An index's function ran as the migration's user in both. Every use of that pool has to be looked at, including the samples of defaults and the survey of families.
2. Replay moves its cursor in the transaction that writes the rows, so the login may write the cursors. A check's function set them to a number of its own. The doubts and the marks of sequences are as open. They need functions that demand a secret which the table's code cannot see.
3. A function can change the password of the login that it runs under, and one did. Its owner could then log in past the fence, and Tidemark could not. A login by certificate would prevent that.
4. One login serves all owners, so one owner's function gets another's rights. A login for each would split a lane's transaction, which today spans tables. The gateway shares the login too. Logging in as the application would take each application user's password.
5. The login is recorded at `start`. A migration that v0.6.0 began has none, and halting it for one is not allowed. So the confinement, with its cost, has to stay until such migrations need no support.
6. `check` has to demand the login, print its statements and count its connections, and every example and rig needs one.

## Ways to spare the catalog without a login

These were thought through and not built.

| Way | Why not |
|---|---|
| Keep the owner's function in a schema that the owner cannot name | It saves one of the two objects. The view remains |
| Keep the view too, and have an event trigger drop it before the owner's DDL | A live side has no event triggers, so a rollback would have to drop a view for each table. A dump would have them |
| Give the kept function to a role with no login, which is lent the closed tables | It needs no view, but asks an administrator for a role as the login does, and does nothing for the planner or the gateway |
