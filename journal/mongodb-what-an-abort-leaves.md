# Leaving no transaction open in MongoDB

## Problem

After an `abort`, dropping the target sometimes waited 60 to 90 s, until MongoDB ended a transaction of ours. Three tests each found a way, on a replica set and on two shards.

| Way | Fix |
|---|---|
| A call was canceled just before its commit. The driver then counts the transaction as committed, and sends no abort | The call looks at its context before it commits. A session whose command was cut off is killed |
| A worker closed its connections while its canceled calls were still aborting | `Close` waits for open transactions, for up to a second |
| A dead worker's transaction had only read. It held no guard, so no barrier met it | Retiring ends with a search for all of Tidemark's transactions |

By reading there was a fourth: an abort on a new connection can overtake the first command of its transaction. Commands now get 250 ms to finish after a cancel.

A worker that is killed within the milliseconds of a refused transaction, after the abort has returned, still leaves one. It holds only a read of `_tidemark`.

## The change stream's memory

Twelve windows could each hold five replies of 16 MiB. A test that stalls the reader in front of 400 documents of 1 MiB found 460 MiB queued when the bound was taken out.
A reply's size is not known until it has come, so a window now reserves 16 MiB of a budget of 128 MiB before it asks, and gives back what it did not need.
Earlier windows come first, and the first one may always fetch one reply, so the feed cannot wedge.
A bound on each window alone would have been simpler, but allowed 12 times 20 MiB.
