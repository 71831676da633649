# Transactions across shards use intents with the hot shard deciding, and one order where several shards are hot

[A later design](transfers-in-one-round.md) replaced the choice below on stores of up to 15 shards, and removed `TIDEMARK_SEQUENCE`.

**Problem.** The document store refused a transaction that spanned shards, so a ledger that pays between any two accounts never became
ready. The load generator hid this by keeping each transaction within one account. The hard part is a hot account: a lock that is held for
two rounds of consensus caps it at a few hundred transfers a second.

## The designs

| Design | How | Built |
|---|---|---|
| Plain intents | Every shard but one logs an intent. The last shard's write is the decision record | Yes |
| Intents | The same, but the shard of a hot key decides, so that key is never locked | Yes |
| Ordered | One sequencer puts all such transactions in one order, and runs each batch as a single transaction | Yes |
| **Both** | Intents, and the sequencer for transactions with hot keys on two or more shards | Yes |
| Agreed timestamps | Each shard proposes one, and all run in the order of the largest | No. It is serializable but not strictly: a shard that has not yet heard the agreed time can put a later transaction first. Mending that takes a third step |
| Queues in the state machine | Batches stack on a key with no gap, and single writes queue among them | No. We estimated one or two rounds less for a hot key, for the price of stored queues and cascading aborts |

The ordered design reuses the intents, so the sequencer stores nothing and needs no fencing. Commit 3e403ca has all the built ones behind
`TIDEMARK_SPANNING`, and one more, `hot`, which sequences every transaction that has any hot key.

## Measurements

30% of write transactions span shards, and each end of a transfer is one of 100 hot accounts 30% of the time. Cells are the p99 in ms of
transfers, and after it that of other writes. No run that ended found a wrong row.

On one 32-core machine with 4 shards, three runs each. The host was busy during the first.

| | One replica, 80,000 writes and 400,000 reads a second | Three replicas, 30,000 and 100,000 |
|---|---|---|
| Both | 582, 283 / 215, 126 / 166, 101 | 1,753, 811 / 150, 83 / 236, 128 |
| Ordered | 811, 504 (a quarter of the reads unserved) / 141, 71 / 248, 120 | 299, 150 / 150, 75 / 158, 73 |
| Intents | Not run | 3,899, 4,096 / 3,834, 3,572 / 3,441, 3,637, with a quarter of the transfers unserved |
| No transfers | 199 / 42 / 39 | 75 / 23 / 23 |
| No transfers, at 45c2524 | 240 / 38 / 29 | 240 / 33 / 25 |

On 27 machines, with 6 shards of three 4-core replicas, at 30,000 writes and 100,000 reads a second. Each is one run, and some machines lost
over 40% of their time to other tenants. With no transfers, writes had a p50 of 17 ms and a p99 of 44 ms.

| | At first | With change 1 | And change 2 |
|---|---|---|---|
| Both | 356, 133 | 186, 97 | 137, 77 |
| Ordered | 203, 91 | 240, 106 | |
| `hot` | | 844, 463 | |
| Intents | 8,060, 4,520 | | |
| Plain intents | Did not end in its 35 s | | |
| Both, ordered, intents with 10 hot accounts | 215, 112; 133, 61; did not end | | |

1. A write waits for a sequencer's intent that is still in the log. Before, it was refused behind it, and often came back after the round in which its key was free.
   A read takes a committed intent's effects without waiting for them to be stored. A key counts as hot for 1 s after its last use, not 250 ms.
2. A call waits for an intent for 750 ms, not 100 ms. Under load intents lived longer than that, and each refusal aborted a whole sequenced batch.

At 80,000 writes and 200,000 reads those machines were overloaded by every design. The p99 of transfers was 5.3 and 8.5 s with both, and 1.3 and 4.7 s with ordered, against 150 ms for writes with no transfers.

## The choice

Intents alone fail. Only 9% of transfers have two hot ends, but each locks a hot key for two rounds, and the queue behind it never drains.
Both and ordered are close, and with three replicas on few shards ordered had the shorter tail more often than not. We put that down to its making far fewer calls.
We chose both, for three reasons that we did not measure. One node would otherwise carry every transfer, with calls to every shard in each batch. One refused
transaction, such as a repeated payment id, makes a whole batch run again. And one slow shard would delay all transfers. `TIDEMARK_SEQUENCE=all` keeps ordered.

## What was missed

The goal was a p99 of at most twice that of single-shard writes. Against the other writes of the same run it is 1.6 to 2.2 times. Against traffic with no
transfers it is 3 to 10 times, and 23 in the run on a busy host. A transfer takes two rounds, each as slow as the slowest shard of its batch, and transfers between
hot accounts keep those accounts locked for much of the time, which single writes to them feel too. The peak was served with one replica only.

## Three traps

- A holder can be told "aborted" about a commit that its decider has forgotten, once all holders have settled it. That is harmless in the log, where the intent
  is gone. But a deposed leader still has the intent, so a read trusts word of a commit and never of an abort.
- An abort must be kept for as long as a paused gateway could still commit. So the decider, when it drops old aborts, refuses from then on every transaction that is as old.
- A freeze cannot wait for gateways, which may be dead. It demands each decision itself, and then logs the fence again to get its position.
