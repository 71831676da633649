# Payments that read one common row starved each other

**Found by** the tester of the core and the gateway (a model). It came with [the locks against write skew](gateway-write-skew-on-mongodb.md).

**How it showed.** 48 clients on three gateways each read a fee and added to their own account, on a sharded MongoDB. They made 557 payments in 20 s where v0.3.0 made 17,059, waited up to 5 s, and 37 were refused.

**Cause.** The lock on a key that is only read is exclusive. Each gateway ran up to twelve groups at once, all of which held it, and MongoDB aborts the loser in place of queueing it.

**Fix.** A gateway gathers its transactions that both read and write into one group at a time. Within a group they cannot conflict, so only the gateways take turns.
On a machine under a load of 87, the same clients then made 2,555 payments with none refused and waits of up to 1.5 s, and v0.3.0 made 3,199.
Shared locks were considered: a reader takes one of several stripes of a key, and a writer all. That multiplies the index entries of every write.

**Test.** `TestPaymentsThatReadOneRowDoNotAbortEachOther` counts MongoDB's aborted transactions.

**Cost.** Such a transaction waits for the group before it, also if they share no key. Many gateways still contend for a common row.
