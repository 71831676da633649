# The drill judges PostgreSQL and MongoDB from outside, against a twin

The drill ran only on the built-in engines, and checked one key at a time. The real pair had scripted stories, and recorders that were thrown
away after use, the last of which caught one of three planted bugs. So nothing showed that an application on plain drivers keeps its money,
or keeps moving, when a router freezes in a rollback.

## Choices

| Choice | Why, and what was passed over |
|---|---|
| The application uses only the plain drivers, the gateways and the commands | The built-in drill looks into the stores through the connectors. Here a connector's bug would then hide itself. It also lets the drill run any build: an earlier release, or one with a planted bug. |
| A twin application measures the databases' own failover | The bound is 5 s more than that failover. A fixed allowance is too loose on a quiet machine and too tight on a busy one. The time until a set has a primary leaves out the routers' search for it, and prepared transactions. The twin makes the same payments on the same servers, in databases that are in no migration. Only the side that a payment needs excuses it, and both sides in a switch. |
| A fault lasts until payments have gone through without its victim | A fault of fixed length hides every stall that ends when the victim returns. One that payments never get past is healed after 25 s, and fails the check. |
| Connections go silent by routing rules on their ports | A relay that stops forwarding still acknowledges packets and keepalives, which no lost address does. It also changes the routers' addresses, which `check` compares with the cluster's list. The rules stay until the migration has recovered without those connections. |
| Serializability is a search for a cycle, and not for an order | A search over whole histories takes exponential time. A counter's bits already give the order of its writes, and say whether a write of unknown outcome landed. A transfer adds to two counters, so every edge is known, and the check takes linear time. The tests have four histories in which each key is linearizable and only this check fails. |
| Accounts have a value of 2.4 KB, stored out of line | PostgreSQL leaves it out of each update, so the hottest rows are partial changes throughout the copy. |
| Drift is planted with `pg_surgery` | Any ordinary write shows in the log, where the proof's follower finds it whatever the sweep does. `heap_force_kill` leaves no change to decode. |
| PostgreSQL runs in the drill's user namespace as user 1, with its capabilities kept | It refuses to run as root, and a namespace made without privilege has only one user. |

## Planted bugs

Each was built into the product alone. Where the product's own proof would have noticed first, its comparison was also made to call every pair of
rows equal, so that the drill had to find the harm by its own record. A run had up to 11 faults and 4 switches, and most took one or two minutes on a machine with a load average of 80 to 200.

| Bug | Proof blinded | Checks that failed |
|---|---|---|
| A switch does not wait for the drain | Yes | linearizable, strictly serializable, balances, exact counters, stored order, equal sides |
| PostgreSQL's fence lets through a user who is not among `app_users` | No | one writable side, and eight others |
| A batch is applied without its cursor's check, on both sides | Yes | **None at first.** Then stored order |
| A load overwrites a row that replay has written | Yes | stored order, and five others |
| The way back drops deletes | Yes | linearizable, equal sides |
| The sweep skips the last 2% of each chunk | No | drift found. **None in a run that ended with PostgreSQL live**, at first |
| The gateway says `applied: no` of a commit on MongoDB whose answer was lost | No | refused writes, and three others |
| MongoDB's freeze leaves the application's open transactions alone | No | **None at first.** Then no false drift |
| A foreign write goes on record a second after the log's reader has passed it | No | **None at first.** Then drift found |
| The gateway takes a router's snapshot without first moving that router's clock | No | **None at first.** Then linearizable, equal sides |

Five were missed at first, and each showed a rule that the drill had not put under test.

- **The cursor.** Five pauses of a worker showed nothing. We take it that a worker which wakes hears that it has lost its lanes before a stale batch can commit.
  The drill now also wakes one while the control nodes stand still for a second. A lane then has two owners, and in the first such run the source moved a counter from 48 writes back to 23.
- **The freeze.** The application's transactions took milliseconds, so none committed after a freeze that had begun during it. Two now stay open into each switch. One commits within a second, and one when the command has ended.
- **Foreign writes.** The drill killed one worker, after 0.3 s of writes. Nothing says which worker reads the standby's log, and a checkpoint must have moved for a write to be lost. It now kills them all after 3 s, and 29 writes were missing.
- **The sweep.** The drill can spoil only PostgreSQL unseen. While that is live, a removed row is an extra key, which a sweep finds without comparing any row. Such a run now also repairs, cuts over, and removes other rows.
  Another run missed it with MongoDB live. One counter in 25 was spoiled, so only two or three were to be expected among the skipped rows; now it is one in 5.
  A skip in the comparison of rows from PostgreSQL to MongoDB alone would still pass the drill.
- **The router's snapshot.** Reading a third of the acknowledged writes back at once showed no stale read in two runs. Every answer of a shard carries its clock, so under load a router has nearly always heard of a commit by the time that a majority has it.
  The bug is real all the same: with one member a shard, a read through the gateway gave 23 just after a put of 24. Whenever MongoDB is live, the drill now holds its other calls for 2 s, puts registers on a plain driver, and reads each back through a gateway.
  With three members a shard, one such spell gave six stale reads. Adds to counters, which span two shards, gave none in the one run that tried them.

## What it found in the product

| Found | How it showed | Outcome |
|---|---|---|
| Calls to MongoDB had no deadline | After every connection to the routers went silent, replay took 75 s to come back | Fixed. The same fault now costs seconds |
| `up` started one gateway, which is the only source of the route | With it killed in a switch, payments waited on the closed side until the drill restarted it 25 s later | `up` starts two |
| A seal waited for idle lanes one by one, once each shard had lanes of its own | A cutover with no fault paused writes for 1.3 to 2.2 s, beside 0.3 s for the build before | Fixed in `c4d9c9b` |
| Any trickle of writes had each of 32 lanes commit ten times a second, mostly only to move its cursor | 45 transactions a second of the application's became 290, and filled a machine of 8 cores that ran all servers. 43 of 61 switches with no fault were given up | The idle lanes of a shard share one transaction, since `b18abfd` |
| A plan of the last release has no column numbers, so a new check took every field for another column's | After an upgrade with MongoDB live, every table halted as rewritten | Found by the upgrade's test on the day that the check was added |
| The fence needs the config servers' primary | With it frozen in a rollback, payments were refused for 14 s, in both runs of that seed | [Cut to one step](mongodb-one-step-needs-the-config-servers.md) |
| Locks outlast a frozen primary of a shard | Payments got write conflicts for 25 s, and the twin's for 14 s in two such cases and 25 s in a third | [Partly the application's, partly Tidemark's and partly MongoDB's](mongodb-locks-behind-a-frozen-shard.md) |

## An abort after a commit that timed out halves a transaction

Two of five long runs failed *balances* just after a shard's primary froze. In one, a payment's row existed and neither account had changed. In the other, one account had
lost 78 that no other gained. Both were payments of the drill's own application, on plain drivers, while MongoDB was live, and Tidemark carried the wrong balances back faithfully.

When a commit times out, the Go driver keeps the transaction in progress, so ending the session sends `abortTransaction`. A router of MongoDB 8.3 passes that on to shards that have
already prepared. One of them can then abort what the coordinator commits on another. We held a coordinator before it sent its decision, by a failpoint, and made one shard refuse the abort:

| After the commit timed out | Tries | Ended with the row on one shard only |
|---|---|---|
| The session is ended with time to send the abort | 5 | 4 |
| It is ended with a context that has expired, with or without `killSessions` first | 2 | 0 |

The drill's application now sends no abort once it has sent a commit. The checks were not changed. Tidemark's own sessions could do the same, although no run showed it, and have not since `f570a7e`.

## Bugs in the drill

- It called the empty target before `start`, when no fence stands there yet, and reported a side that served while it was not live. Direct calls now begin once the migration runs.
- It killed rows from within the scan that found them, which PostgreSQL sometimes refused with `incorrect local pin count`.
- When faults thwarted every cutover, a run never had the target live. A thwarted switch is now made again in peace.
- The twin's first payment on MongoDB had to make a collection, which a transaction across shards cannot. In one run it never paid, and its endless outage excused every wait on that side. The collection is now made first, and a twin that gives up fails the run.

## Where the drill is weaker than it looks

A second reader ran it again at `07ac5c5`, and compared it with the drill before. Those nine runs made 281,770 calls, 378 faults and 133 switches, with no wrong answer.

- **The rate had been lowered.** The first long runs had `-rate 100`. They filled the machines, one never became ready, and the next ones had 30. Three runs at 100 then gave no wrong answer, and all three failed the wait.
  At 30, three of six failed it, as they had at `49292ed`, where 17 of 61 switches with no fault were given up.
- **The check of the write pause adds the twin's outage to its 5 s** on the real pair. Pauses of 13 to 14 s passed it in four of nine runs, and the manual had not said so.
- **The drill's application did more than the manual asked.** It killed the session of a transaction that it left, and avoided a silent router. Its transactions now run through the example's code.
- **The built-in drill did not start on a machine with `arp_ignore=1`,** which its namespaces inherited. It now sets its own.

## Two excuses that could hide a miss

The work on frozen primaries added two things to what the drill counts as the databases' own failover. A second reader checked both.

| Excuse | What it could hide | Now |
|---|---|---|
| A router lacks the config servers in a switch | The miss of P3 itself. An application in no switch does not wait then. The excuse was also measured by its own symptom, so no wait was too long for it | It excuses nothing |
| A transaction stays prepared behind a frozen shard | Any transaction counted, for its whole length. A prepared batch of replay's would have excused a cutover of 35 s with PostgreSQL live | It counts only while MongoDB is live, and only where it overlaps the wait |

The first run without the first excuse still passed a pause of 14.0 s, because the twin had waited 12.4 s. The twin shares the routers, and a change of roles makes a router forget every user, so its wait may be the switch's doing too.
A wait of the twin's on MongoDB now counts for nothing if a router lacked the config servers meanwhile.

The second excuse still had no bound. In the runs below it passed three payments that waited 35 s, until the frozen shard woke, while the twin waited 6 to 15 s. With no Tidemark we have seen only 20 s.
The longer ones may be MongoDB's too, but the drill does not record whose transaction it was, and a gateway's spans more shards than the application's own. So the excuse now ends at 20 s. Recording the owner is the next step.

The short drill in the test suite meets both misses by chance. Leaving the faults out would also have dropped the checks of answers under them, so the test keeps the faults, and logs these two misses where the program fails.

## The runs at `26a432a`

Each ran once, on a virtual machine of 8 cores. [The manual](the-drills-of-earlier-releases.md) has the figures. The records were checked again after the bound of 20 s, which turned seed 538 from a pass into a failure.

- No check of an answer failed, in 315 faults and 138 switches on the real pair, or 336 faults and 64 switches on the built-in engines.
- Three of 39 freezes of the config primary in a switch held payments, for 8, 14 and 24 s. All three were in a rollback under way, of which there were 19. The twin waited 8, 9 and 23 s meanwhile.
- Six upgrades from the last release passed, and so did three short drills.
- All ten planted bugs were caught, each in one run, but for the batch without its cursor's check. That had three seeds, chosen beforehand, and *stored order* caught it in two.
  Seed 1 missed it, as it had on another machine. With the proof blinded *drift found* always fails, so that counts as no catch.
- When a run ends because the migration never gets ready after a switch, the record lacks the live side, and *one writable side* then reports calls that were right. Such a run has failed *progress* already.

## Earlier runs

On the built-in engines no check failed. Separate machines were 12 virtual ones of one core, two nodes to each, and a thirteenth for the load. The run of 31 minutes had 16 cores of a shared machine.

| Run | Commit | Length | Calls | Faults | Switches | Write pause: median, longest |
|---|---|---|---|---|---|---|
| `run -seed 4 -throttle -duration 4m -switches 8 -sleep 30s -rate 400`, with 14,603 transfers, on a machine of 8 cores. 90 of the faults struck readers | `01b0893` | 5 min | 135,197 | 186 | 32 | 81 ms, 2.1 s |
| The same with `-seed 5`, and 19,543 transfers | `01b0893` | 4 min | 142,172 | 116 | 24 | 60 ms, 1.9 s |
| `run -seed 4401 -duration 31m`, on one machine | `93836e2` | 31 min | 366,324 | 652 | 210 | 129 ms, 2.3 s |
| Separate machines, one at a time: power loss, partitions, a pause, slow disks, delay and loss, clocks 3 h ahead | before `c6e2321` | 7 min | 81,591 | 33 | 84 | 207 ms, 2.6 s |
| Separate machines, a third or all at once: the same, with 8 power losses of the whole cluster and clocks 5 h behind | before `c6e2321` | 6 min | 137,618 | 18 | 42 | 206 ms, 3.7 s |

On the real pair, at `dbdd678` and `922887e` and a load average of 130 to 260, five runs with both excuses made 171 faults and 75 switches, and no check failed. The longest wait was 14.7 s.
