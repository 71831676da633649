# Half of a resent payment was applied again

**Found by** the tester of the built-in engines' fixes (a model).

**How it showed.** A document shard's leader had silently lost a payment's id, and one of its peers was frozen. The payment was sent again, and its half on another shard was applied a second time. `verify` and `rollback` passed.

**Cause.** The leader took an intent that its peers refused. Its answer to that [waited for a peer](a-refusal-that-the-peers-did-not-share.md), but its answer to a demand for the decision did not. The other shard heard that every part was logged, and committed.
The same mistake was in two more places:

- A leader told holders to commit, from decisions that it alone might have, when it tidied up after a dead coordinator.
- A `put` never waited for earlier commands to be confirmed. But an intent that only the peers have taken makes them refuse a `put` that the leader acknowledges.

**Fix.** The answer to a demand has a digest, which a peer must confirm. A leader demands its own old commits before it tells their holders. A `put` waits if its key was in an attempt at an intent since the oldest unconfirmed command.

**Tests.** `TestLeaderThatHasLostADocumentCommitsNoHalfThatItsPeersRefuse`, in one round and in two, and `TestLeaderVouchesForNoPutThatAnUnconfirmedIntentMayBlock`. All failed before.

**Cost.** With three replicas, a demand takes one more round trip within its shard, and tidying one more commit. Neither happens while coordinators keep up. A `put` of a key that a transfer has just used may wait for a confirmation, as other writes do. Each node keeps 128 KiB more.
While two replicas differ on an intent and the third is away, its keys stay locked on every shard, with those of the transactions that are demanded with it.
