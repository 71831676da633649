# The seal was slow on a busy machine because its barrier made hundreds of commits

## Problem

A healthy MongoDB once took over 2.5 s to seal, on a machine that was running other tests, and the end-to-end tests had been given further tries at a switch.

We could not make it happen again. In 192 switches under pgbench, with MongoDB 8.3 on a 32-core machine at load averages of 100 to 190, the longest took 1.8 s.
So what follows explains the slowest that we saw, and two ways in which a healthy server can be made to outlast the fence.

## What the server's slow log showed

We had suspected the disk, or a wait for a lock. It was neither. In the slowest seals each of the barrier's eight updates, of 34 guards each, took 550 to 620 ms for 14 ms of CPU, with no wait for a lock or a ticket and about 10 ms for the journal.
It yielded after nearly every document. An update outside a transaction commits each document by itself, and on a machine with more threads than cores each of those steps waits for another turn.

We tried three barriers in the same run, picked at random for each call, at a load average of 60 to 110:

| Barrier over 272 guards | Calls | Median, ms | 90th percentile | Longest |
|---|---|---|---|---|
| Eight updates side by side, as it was | 98 | 31 | 96 | 280 |
| One update | 75 | 17 | 47 | 250 |
| One transaction, and the eight updates if it meets a guard that is held | 89 | 12 | 24 | 53 |

The transaction got through at its first try 87 times. It is kept. The eight updates remain for when guards are held, as they are while loads run, because they can wait and it cannot.
A first run took the three in turn. There are three barriers in a cutover and its rollback, so each variant always met the same step, and that run was thrown away.

## Why the drill gave up 111 of 244 switches

Ninety met a fault, and a switch is meant to be given up then. The other 21 were in peace, on machines of 8 cores that the drill's 14 servers kept full, and most of those ran out of time in the seal.

The routers' slow logs showed the barrier losing its one transaction at each try, and falling back to updates that took up to 730 ms. The tickets were held by Tidemark's own gateways.
While they hold writes, they keep sending a read to the new side to see whether it has opened. Each such read wrote a note to every shard and took a ticket, although the fence then refused it.

A refusal now takes no ticket, and after the first it is one plain read. A rollback's freeze leaves out the guards that only replay writes, and its close no longer reads the clock.
With the barrier's own further tries, the drill (`-only 'kill gateway' -keys 1000 -rate 30`) gave this in three alternating runs of 100 s, pinned to a few cores of an idle machine:

| Cores | Before: switches made | Now | Before: pause of a cutover, of a rollback | Now |
|---|---|---|---|---|
| 4 | 11 of 15 | 13 of 13 | 1.6 to 2.3 s, 1.1 to 2.2 s | 1.0 to 1.7 s, 0.6 to 1.4 s |
| 3 | 0 of 5 | 2 of 2 | | 1.8 s, 1.2 s |

On 3 cores the new build reached no switch within two of its runs, and we did not find out why. On 2 cores neither build did.

## A reader's transaction

The seal also turned on post-images, and `collMod` waits for every open transaction on the collection, for up to a minute. One idle reader's transaction was enough to use up the fence's time with writes paused.
That step now comes before the pause, where it can only get the switch refused.

## Two races in tests, with causes in the product

**The log reached a fence without `Urgent`.** The fence's position was one tick before its record. On a sharded cluster another shard can write at the record's cluster time, which lets the stream vouch for that position before it has given the record.
The fence now writes two records in one command, and its position lies between them.

**The balancer did not finish within a minute.** Its log showed 13 failed moves in one run of six rounds. A recipient has 500 ms to take a lock, while the donor already blocks writes. A transaction across both holds the first and waits for the second.
Every batch of replay was such a transaction. Since batches keep to one shard, the same run had one failure. The application's own transactions across shards still caused them, in 2 of 8 moves of a later run.
Such a transaction gives up on the donor after 500 ms too, so which of the two loses is luck, and a slower machine has more transactions open. The test now gives the recipient 20 s, and none of 23 moves failed in four runs.
