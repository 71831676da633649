# One large transaction: memory by feed, and upserts from the last key down

## Memory

One `INSERT` of 300,000 rows of 400 B took a worker to 826 MiB. The queues were bounded, but for each lane: two batches
queued, one in flight and three awaiting read-back, at 4 MiB each. MongoDB has 16 lanes, and Go's collector lets the
heap grow to three times what is live. The test's limit of 512 MiB had been raised to 1 GiB to let that pass, which was
the wrong fix. The limit is back, and the lanes of a feed now share one budget.

| Batch size on 16 lanes | Worker's peak |
|---|---|
| 4 MiB | 826 MiB |
| 1 MiB | 568 and 594 MiB |
| 512 KiB (8 MiB a feed) | 409 and 420 MiB, at twice the rows |

## A stall that smaller batches brought out

With 1 MiB batches the same test stopped finishing, twice out of two. Batches ran into their 30 s limit, and MongoDB's
slow-query log showed single upserts by `_id` that examined no key and took 200 ms of CPU.

Our reading: an upsert seeks its key in the index, and the storage engine steps forward to the first entry that the
transaction can see. When all lanes append to a table, everything past that key was written by other transactions after
this one's snapshot, so every upsert walks to the end. A lane that falls behind has more to step over and falls further
behind, and each batch that times out leaves more entries that nobody can see. We did not confirm this in a profile of
the server.

The reading predicts a cure: write each batch from its last key down, so that the next visible entry is the one just
written. With that one change the test took 11 s. Rising ids are the commonest inserts that a ledger has, and larger
batches were open to the same stall.

## A sweep that ran ahead of replay

An update of 5 M rows never became ready, in two runs of two. Replay caught up in about 155 s, and keys were still being checked
90 s later. The repeated sweep had begun meanwhile, and a sweep did not wait for replay, so every row of the backlog looked
wrong and went to its lane as a suspect. A sweep that has doubts now waits until replay has reached the present before it
reports them, which also stops it reading on. In the next run the migration was ready 0.4 s after replay had caught up. Its worker held
615 MiB, so the 512 MiB that the test demands at 300,000 rows does not hold at 5 M.

## Most of the peak was garbage

The collector's trace showed a flat live heap: at most 141 MiB all through an update of 3 M rows, of which 32 MiB is untouched ballast. The
copy before it had 162 MiB live, and peaked at 511 MiB. The heap may grow to three times what is live, so a sweep beside a backlog is enough to pass 512 MiB.

A memory limit of that size would make a worker with many slots collect without end. So after each collection a worker sets its pace to keep
the heap within 400 MiB, with no less than 40% of headroom. Below 133 MiB live nothing changes.

With that, an insert and then an update beside a sweep took the worker to 385 MiB at 300,000 rows and 446 MiB at 2 M. A run of 5 M was stopped for want
of disk, with 3.3 M rows replayed and a peak of 407 MiB. With disk to spare, it passed at 443 MiB.
