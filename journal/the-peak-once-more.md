# The peak once more, with less waiting

## The questions

[The last table](the-peak-on-separate-machines.md) showed machines that waited for 39% to 67% of the time. Since then batches grow, replay passes over a table until its turn, staged tables load quietest first, and a standby sends digests.
One machine cannot say what those gain. With two shards of three members it is full at 20,000 writes a second, a quarter of the peak, and half of MongoDB's time there is its eviction threads. Every change to who waits for whom then times the same.

1. How long does the peak take now, beside its limit, and what do the machines wait for?
2. Does it hold with deletes, key changes, an outbox, a table that turns hot and traffic through the gateways?
3. What does the loss of a shard's primary and the replaying worker cost?
4. Does the sweep grow from two shards to eight?

The figures to beat are from eight shards of three on 32 machines, so that is the smallest cluster that answers these.
