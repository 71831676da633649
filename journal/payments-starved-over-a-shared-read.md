# Payments that read one common row starved each other

**Found by** the tester of the core and the gateway (a model). It came with [the locks against write skew](gateway-write-skew-on-mongodb.md).

**How it showed.** 48 clients on three gateways each read a fee and added to their own account, on a sharded MongoDB. They made 557 payments in 20 s where v0.3.0 made 17,059, waited up to 5 s, and 37 were refused.

**Cause.** The lock on a key that is only read is exclusive. Each gateway ran up to twelve groups at once, all of which held it, and MongoDB aborts the loser in place of queueing it.

**Fix.** A gateway gathers its transactions that both read and write into one group at a time. Within a group they cannot conflict, so only the gateways take turns.
On a machine under a load of 87, the same clients then made 2,555 payments with none refused and waits of up to 1.5 s, and v0.3.0 made 3,199.
Shared locks were considered: a reader takes one of several stripes of a key, and a writer all. That multiplies the index entries of every write.

**The first version caused another stall,** which the tester of this fix (a model) found. A group that waited for a document that a plain driver had locked kept its turn for 5 s, and unrelated payments fell from 1,630 to 9. A group now loses its turn after half a second.

**Tests.** `TestPaymentsThatReadOneRowDoNotAbortEachOther` counts MongoDB's aborted transactions. `TestPaymentThatWaitsForALockedRowHoldsUpNoOther` has the lock.

**Cost.** Such a transaction waits for the group before it, for up to half a second, also if they share no key. Many gateways still contend for a common row.
