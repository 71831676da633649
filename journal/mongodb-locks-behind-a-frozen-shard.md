# A lost transaction's locks are freed by its session's next transaction, and not by a kill

## Problem

With a shard's primary frozen, the drill's payments got write conflicts for 25 s, until it woke, although MongoDB had a new primary within 14 s. Nobody knew whose locks they were.

## Whose they were

We listed `$currentOp` on each primary 6, 16 and 22 s into such faults.

| Holder | Seen at | Why |
|---|---|---|
| The application's own transactions, not prepared | 6, 16 and 22 s | It sent `killSessions` first, which used up the time for its abort |
| The gateway's transactions, not prepared | 6 s | The same mistake, in Tidemark |
| Prepared transactions, the twin's too | 6 and 16 s | Their coordinator was healthy, and still waited for the frozen shard's vote |

A router has one thread for `killSessions`. It sends each batch to every member of every shard and waits for all of them, so one frozen member holds up each later kill.

## Ways to free a lock

Plain drivers and no Tidemark, on two shards of three with MongoDB 8.3.7. Each transaction held a document on the healthy shard when the other's primary froze, and had 2 s for its next step. The failover took 13.6 s. One run.

| The transaction was in | Then | The document was free after |
|---|---|---|
| A command | Nothing | Over 80 s |
| A command | An abort | 2.1 s |
| A commit that the frozen shard coordinates | Waiting, or committing again until `NoSuchTransaction` | Over 80 s |
| The same | `killSessions`, the router's first | 2.0 s |
| The same | `killSessions`, a second later or at 16 s | 20.0 s |
| The same | **Another transaction on the same session** | 2.0 s |
| A commit that the healthy shard coordinates, so that it had prepared | Nothing can end it | 20.1 s |

A shard drops an unprepared transaction when it meets a higher number on the same session, and leaves a prepared one alone. That is as safe as a kill, works through any router, and waits for no frozen member.
It also refuses a command of the old transaction that arrives late, which an abort does not.

Tidemark's sessions now do this, and pass their caller's deadline on, since a command that waits at the router keeps its session busy. The example does it in `mongotx`, which the drill's application imports, so the two cannot differ again.
The example used `WithTransaction` before, whose commit has no deadline.

## What the drill counts as MongoDB's own

The last row is MongoDB's, and it outlasts the failover: in the drill one lasted 35 s, until the member woke. The twin has such a transaction under way only by chance, so it often measured 14 s where the application rightly waited 20.

A twin that always held one would excuse every wait of that length. So the drill instead asks each primary for its oldest prepared transaction, and excuses a wait only as long as one is there and MongoDB is live, [for at most 20 s](the-drill-on-real-databases.md#two-excuses-that-could-hide-a-miss).
A fault may now last 35 s, so that a wait past those 20 s still shows.

The gateway's transactions also write a ticket on the database's first shard, so more of them span shards than the application's own would.

## Three runs that did not end

Three drills with every kind of fault then ran side by side at `480900f`, on a machine whose load average rose to 300. After 56 faults and 19 switches, all three failed *progress* within a minute of one another.
Replay's lag stayed between 2 and 7 s for two minutes, with the source live, so no migration became ready. We take the load to be the cause, and did not show it. No payment had waited over 2.7 s beyond the databases' own.

## Tidemark's own commands behind such a lock

A benchmark left transactions open and ran `finish`, and the application's other writes then waited for 29 s. `finish` removes the validators, `collMod` waits for every open transaction on its collection,
and MongoDB queues all later calls behind it. Following a new column or index on a live target did the same.

| Option | Outcome |
|---|---|
| End the transactions | They are the application's, on the live side. Not tried |
| A short deadline on the command, and more tries | On a sharded collection a coordinator runs the command, and we expected it to go on after the caller's deadline. Not tried |
| **Wait, holding nothing, until the transactions that are open have ended** | Chosen. It waits a second time if the first took over 1 s |

With one transaction open for 12 s on two shards, another write used to wait 10.6 s for a new column, 8.9 s for an index and 11.7 s for `finish`. The test now bounds it at 6 s, and passed three runs of three.
MongoDB does not list which collections an idle transaction has locked, so those of other databases are waited for too.
