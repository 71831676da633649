# A payment committed without its credit, since a client read an old snapshot

**Found by** a tester (a model).

**How it showed.** With two routers and no fault, an account was opened through the gateway and then credited through a client. In 33 and 38 of 200 payments the update matched nothing, met no conflict, and committed.

**Cause.** A router takes a snapshot at the latest time that it has heard of. The gateway knew this and wrote a note first. The clients, `mongotx` and the manual's recipe did not.

**Fix.** Before each try on a sharded cluster, a client reads each table's collection in a way that reaches all of its shards and no document. It does so in a transaction of its own, whose commit shows that true primaries have answered. The driver passes the reply's time on to whichever router takes the snapshot. Calls share a read that began after they arrived, and a slow read holds up the next for 250 ms at most. `mongotx.Run` does so whenever its settings ask for a snapshot.

| Other ways | Why not |
|---|---|
| The gateway's `appendOplogNote` | It needs a cluster privilege that an application lacks |
| `dbStats` | Its work grows with the collections, and every table would need every shard |
| A linearizable read, which we built first | It took 100 ms for a lone caller. We take that to be a wait for the journal's next flush, which it does not ask for |
| A read with no commit | A deposed primary can answer it with an old time |
| No snapshot | A transaction would see half a payment |
| Reading the first document | It waits for a prepared transaction there |

The first try bounded the read with `min: {_id: MaxKey}`, which MongoDB refuses as an empty range. A timestamp sorts after every key too. The clients' drill then lost the reply to the read's commit, and the other router answered the driver's repeat with error 50940. So any failure of that commit now leads to another try.

A second tester (a model) found that a login which may only insert into a table could then make no transaction. A refused read is now made for each collection alone, and those that are refused are left out. Only that tester's script shows this. A login that may update a table and not read it can still get an old snapshot.

**Test.** `TestEachClientOutlastsAnotherRoutersWriteADeadRouterAndADeadShard` writes through one router and calls through the other.

**Cost.** Transfers through `mongotx` on two shards of one member and two routers, in four alternating runs of 2 s each. The 8 cores were shared, at a load average of 80 to 170, so only the ratios mean much.

| | One caller, median | 32 callers, transfers in 2 s | Transfers for each read |
|---|---|---|---|
| Old snapshot | 4.7 to 5.3 ms | 698 to 810 | |
| **With the read** | 14.0 to 15.8 ms | 525 to 780 | 10 |
| Old snapshot, in an earlier run | 6.1 to 9.4 ms | 452 to 476 | |
| With a linearizable read, in that run | 109 to 114 ms | 326 to 407 | 8 |

A dead shard now stops every transaction on a table that it has a part of, as it does through the gateway. A replica set pays one `hello` for each client. The fault drill's snapshot reads go through `mongotx`, so they make this read too.
