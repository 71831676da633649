# Nobody waits for a frozen process: heartbeats, hedges and eviction

Figures are from `go test ./test/realdb -v -run Frozen`, on a shared 32-core machine under a load average of 80 to 120, with MongoDB 8.3.

## A gateway's locks

MongoDB keeps a transaction for 60 s after its client has gone, and has no shorter limit for one transaction. Only Tidemark's own blocked calls used to evict, so a plain driver waited 67 to 86 s.
The leader now lists Tidemark's transactions on the live side four times a second. With a gateway frozen or killed while it held two accounts, a plain write waited 1.0 to 1.2 s in four trials.
Our first version stopped at `finish`, and the test's third trial waited out its 10 s: gateways go on serving, so the leader goes on looking.

## Eviction killed live transactions

It used the server's `timeInactiveMicros`. That is a total over the transaction's life, and on a sharded cluster it runs on one shard while another works. A wipe that spent a second deleting on the data shard
was killed for being idle on the shard with its ticket. Eviction now sums `timeActiveMicros` over the shards, and kills only if that has not moved between listings a second apart.
A `recopy` of 100,000 rows with 16 indexes on two shards, under writes, was ready again in 33 s with no interruption, against 69 s with five logged (one run each; the first also has transactions that keep to one shard).

## A frozen server

With one of two mongos frozen in a rollback, writes stopped for 43 s. With the primary frozen they stopped for 13.6 s, against a failover of 6.1 s, because a stuck opening was tried again only after 10 s.

| Option | Outcome |
|---|---|
| A short `connectTimeoutMS` | The driver interrupts calls only after two timeouts, so it would have to be 1 s. It also bounds TLS and the login, which we had seen take longer. Not tried |
| A short deadline on each try of the opening | A healthy opening of many roles would never finish. Not tried |
| Cut the connections to a server whose heartbeat is 2 s late | Kept. It also serves replay and the copy |
| Start the opening again every second, and take the first answer | Kept. A mongos stays healthy while it waits for a frozen shard primary, for over a minute, so heartbeats show nothing |

| Frozen in a rollback, three trials each | Writes stopped for | MongoDB's own failover |
|---|---|---|
| One of two mongos | 2.5, 2.6, 2.6 s | None |
| The primary of a replica set, or of a shard (six trials) | 13.3 to 14.1 s | 13.3 to 13.9 s |

A wrong measure cost some time. After the fix the example still waited 32 s, because its own driver ignores the deadline on a commit or an abort that has gone to the frozen server.
The test now writes with tries of half a second, to a migrated collection and to one outside the migration, and compares the two gaps.
That test at first passed on the old code: it froze the process before the fence had closed anything, and a failover of 13 s ended just as the old retry came round. It now waits for the first refusal, and shortens the failover.

## Which errors halt

Only a short list of codes is taken to last. MongoDB has hundreds that pass during elections and chunk moves, and a wrong halt stops the way back, while a wrong retry is named in `status` after 30 s.
