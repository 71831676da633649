# Any server that was not in recovery passed for the primary

**Found by** the tester of links and failovers (a model).

**How it showed.** A standby was promoted while the old primary ran on, and the application moved. `cutover` and `verify --full` exited 0 from the old one, and MongoDB lacked every later commit.
After a sound failover, the old primary had only to be started again for the gateway to read and write it.

**Cause.** Each connection took the first host of the URL that was not in recovery, and kept it. Nothing compared the hosts, or remembered a promotion.

**Ways that were weighed and dropped.**

| Way | Why not |
|---|---|
| Always follow the highest timeline | A standby may be promoted as a copy while the application stays. The two cases look the same from here |
| Refuse only while both answer | A restart of the new primary would hand the migration back to the old one |
| Keep the timeline in `_tidemark` | The old primary's copy of that is as old as the rest of it |
| A setting by which the operator names the real one | Only a superuser may store an unknown setting. The migration's user may always make a schema |

**Fix.** Package `primary` asks every host who it is, and each new connection too. A later timeline puts the earlier primary in doubt for good. It is ruled out once Tidemark has followed the later one, which it does when that alone takes writes.
Doubt ends the open connections and the log. Each process keeps what it has seen, and trades it with the leader, which saves it with the marks. A switch asks again before it is decided.

**The first fix could follow the wrong one.** A tester (a model) promoted a standby by mistake and restarted the real primary. The promoted one was alone for 3 s, which ruled the other out for good, and the cutover lost every later commit.
Now a primary that was seen beside its successor is never ruled out by stopping. And no switch is made while any other host takes writes, unless the operator has named the real one.

**Cost.** One more query for each new connection. With several hosts, each process keeps a connection to each standby and asks it four times a second. A gateway, and each process with several hosts, connects to the primary every 5 s.
While two primaries are unsettled, PostgreSQL is not served at all. A database that is restored to an earlier timeline needs one statement.

**The second fix left two gaps:** the quarter second between two looks, and a gateway that was cut off together with the old primary. Now each batch of requests first waits for the standbys to answer a question asked since it came.
For a host that gives none, the gateway needs word from the leader, later than that host's last answer. That costs each batch one or two round trips to the farthest standby, and a gateway that has lost both a standby and the leader does not serve PostgreSQL.

**That stopped too much,** as a review (a model) noted: the release before served on. Now a standby that has told the gateway of its shutdown needs no word, for as long as it takes no connection at any look.
For one that crashed or was cut off, service and safety cannot both be had. `former_primary_test.go` runs both: a killed standby, and a promoted one behind a link that rejects connections. The gateway sees a closed socket and then refusals in each, and to serve the second loses writes.

**Behind a proxy's one address** a gateway wrote to the old primary for up to 5 s, since only a new connection shows that the address has moved. Now each batch waits for one, if the server's own address is not the one that was dialled and it has ever shown a sign of a standby. Batches share these, one at a time.
To look only while a standby is missing would be cheaper, but a primary lists one that was cut off for another minute.
A lone write through such a proxy took 20 ms where it took 1.6 ms, on three busy cores. In one run of adds on a machine at a load of 80, one caller fell from 500 a second to 53, four with batches of 8 from 1,430 to 730, and four with batches of 128 lost nothing (1,540 and 1,880). They made 54, 49 and 14 connections a second. A NAT or a pooler counts as a proxy.
If no new connection can be made within 2 s, the open ones are used.

**That login hit servers that never had a standby,** since archiving counts as a sign of one, and any forwarded port as a proxy.

| Option | Outcome |
|---|---|
| Do not count archiving | Not built. A standby that restores from the archive shows no other sign, and its promotion would lose writes again |
| A bare connection, looked for in `pg_stat_activity` | Not built. A connection is not listed until it has logged in |
| **A request to cancel a statement** | It comes on a new connection and needs no login. If a waiting statement on the known primary is cancelled, the address still leads there |

The statement traps its cancellation, so the server logs nothing. If the request does not arrive, or a pooler hands out the keys, the gateway logs in as before.
At first the requests waited for each new try, so behind a proxy that dropped them one took a second every six seconds. A try now runs beside the logins until one is heard.
300 reads of a lone client through a proxy written in Python made 4 sessions in place of 301, and took a median of 8.1 ms in place of 14.4. Without archiving they took 1.8 ms, and 2.4 before (one run each, on three busy cores).
The rest is the new connection and the server's fork for it, which any proof of where an address leads has to pay.

**Tests.** `two_primaries_test.go` in the connector and in `test/realdb`, and `former_primary_test.go`.
