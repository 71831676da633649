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

## A slow start that was no open transaction

About every second `start` after an `abort` waited some 20 s for its first row, which looked like a fifth way. It was the wipe of the copy that the
abort had left: one transaction of 1,000 deletes at a time. Every second run had followed a whole copy.
A wipe now has 16 transactions in flight, as loads do. Under 1,000 writes a second, on a machine with a load average of 40 to 100:

| Documents left on a replica set | `start` to the first row: one at a time | 16 at a time |
|---|---|---|
| None | 1.6 s | 1.3 s |
| 60,000 to 130,000 | 2.3 to 3.6 s | 2.1 s, 2.2 s |
| 1,000,000 | 25, 24, 31 s | 9.6, 10.3, 8.2 s |

The wipe alone of 50,000 documents on two shards went from 2.9 s to between 1.1 and 1.3 s, three times each in turn.
A drop would take no time, but cannot be refused if it arrives late.

## The change stream's memory

Twelve windows could each hold five replies of 16 MiB. A test that stalls the reader in front of 400 documents of 1 MiB found 460 MiB queued when the bound was taken out.
A reply's size is not known until it has come, so a window now reserves 16 MiB of a budget of 128 MiB before it asks, and gives back what it did not need.
Earlier windows come first, and the first one may always fetch one reply, so the feed cannot wedge.
A bound on each window alone would have been simpler, but allowed 12 times 20 MiB.
