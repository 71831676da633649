# The pause between PostgreSQL and MongoDB

## How it is measured

`examples/transfers` runs four clients with plain drivers, and prints how long each transfer took, retries included. A
switch's pause is the longest transfer from the command until the new side has taken forty more. It includes the route's
delay and the application's first transaction on a cold side.

`go test ./test/realdb -v -run ThroughSwitches/three -switches 7 [-other-tables 898]`

Every server and node ran on one shared 32-core machine, at a load average of about 90 to 140 that was still falling when the last row was measured. No quiet run was made.

| Target | Tables | Cutover, median (range) | Rollback, median (range) | Switches each way |
|---|---|---|---|---|
| Replica set of one | 2 | 195 ms (152 to 301) | 93 ms (88 to 181) | 7 |
| Replica set of three | 2 | 160 ms (129 to 201) | 105 ms (65 to 154) | 7 |
| Replica set of three | 900 | 341 ms (294 to 480) | 185 ms (157 to 251) | 5 |
| Two shards, two routers | 2 | 472 ms (299 to 571) | 241 ms (211 to 385) | 7 |
| Two shards, two routers | 900 | 288 ms (228 to 299) | 220 ms (201 to 225) | 3 |

The load decides more than the design does. At a load average of 200, with three such tests at once, the medians of the
cutover were 703 ms, 1,038 ms and 886 ms for one member, three members and two shards. At 300, two sharded tests kept a lag of
3 to 4 s and were not ready in 180 s; both passed when the machine was less busy.

## Where it goes

One traced cutover to a replica set of three, 306 ms under heavy load:

| Step | ms |
|---|---|
| Freeze PostgreSQL | 16 |
| Drain | 64 |
| Seal MongoDB, of which the barrier that writes 272 guards took 105 | 142 |
| Read the schema, and close PostgreSQL | 11 |
| Decide, make the roles and grant them | 73 |

With 900 tables, closing PostgreSQL took 65 ms, because it revokes a grant on each, and reading the schema ran beside it.

## Tried

- **No second barrier when a frozen side closes.** The freeze has ended every write, and a read under way has a snapshot
  from before the close. That barrier took 60 ms of a traced 237 ms rollback. Kept.
- **Make the two roles at once.** Each took about 10 ms. Kept. Neither gain can be told from the noise in whole runs.
- **Write the barrier without waiting for a majority.** Side by side, the medians of nine cutovers were 509 ms with it and
  474 ms without. The cost is the writes themselves. Dropped.
- **One transaction for the whole barrier, or fewer guards.** Not built: a gateway's transactions could starve the first, and
  loads would collide on the second.

## 900 tables

Closing PostgreSQL took 95 ms on 18 cores, and reading the schema 71 ms beside it, both after the seal. The time is spread over a dozen
catalog queries and one `REVOKE`, none of which is most of it. Granting through one role would make it one row, but needs
`CREATEROLE` and changes the application's grants while it is live.

Neither step depends on the seal, so all three now start when replay has drained. The old side stops serving reads that much sooner.
On 18 cores of a shared machine, a replica set of three:

| | Cutover, ms | Rollback, ms |
|---|---|---|
| After the seal | 325, 342, 259, 321, 257 | 195, 189, 157, 214, 197 |
| Beside the seal | 235, 245, 217, 296, 265 | 166, 148, 173, 191, 188 |
| The same later, with a faster check of the mapping and a quieter machine | 138, 126, 148, 156, 170 | 119, 138, 107, 145, 161 |

## Under faults

The same application runs through switches during which all workers, a gateway or the leading control node are killed or
paused, PostgreSQL crashes, or MongoDB's primary steps down or is killed. A reader adds up the balances on both sides throughout,
ignoring the route. It never saw another total, and both sides ended with exactly the acknowledged transfers. In the first such
run, with faults lasting a second and a load average of up to 370, the longest transfer took 4.7 s.
