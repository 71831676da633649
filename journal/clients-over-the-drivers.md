# Clients over the usual drivers

## The problem

An application with plain drivers had to write its own routing, retries, numbers, defaults and claims, and a mistake in any of them loses or doubles a payment.

## A commit whose answer is lost

| Option | Why not, or why |
|---|---|
| Ask the database: `pg_xact_status`, or MongoDB's commit once more | A promoted standby gives a lost transaction's id to another, so the answer can be about somebody else's. It does nothing for a request that the caller sends again |
| A table of the client's own, with a row for each transaction | It changes the user's schema, must be migrated, and grows for ever |
| Run the work again and take a duplicate key for success | The duplicate may be of another index, and work that inserts nothing is doubled |
| **The caller names a row, and the client inserts it first** | It holds on either side and across a switch, since the row moves with the rest. Without one, the call fails and says that the outcome is unknown |

A try that inserts the row clears the doubt about earlier ones, so an error of the application's own is not reported as unknown.
One that finds the row on PostgreSQL logs a message, so that its commit waits for a synchronous standby. Locking the row would do the same, but needs `UPDATE`, which a ledger often withholds.

## Routes are not watched

A watch costs a held request for each table and gateway. The fences refuse a stale route anyway, so a client keeps its route until a try fails. That costs one failed try at each switch, and transactions go on while every gateway is down.

## Models are a file

The gateway could serve them, but a plan has no default's expression, and one that an earlier release stored never will. A file also gives types to the compiler. Its weakness is that it goes stale, which the validator then shows.

## What the drill found

It loses the reply to one commit in six. A fixed period was dropped before it failed, since the payers could fall in step with it and never lose some kind of commit.

- With `promoteValues: false` on a read, the Node.js driver also leaves an error's code as an `Int32`. The fence's `Unauthorized` then matched no code to retry.
- Under `omit_nulls` a mapped table forgets its nullable columns' defaults, so an insert could not fill them in. The models now take each constant from PostgreSQL's catalog.
- With the work run although the row was there, the audit reports the accounts that are off.
