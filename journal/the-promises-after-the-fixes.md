# The promises after the fixes: no wrong answer, and two more ways to wait

**Tried by** a tester (a model) who wrote none of the fixes.

## Question

The write block, updates on the way back, the sequences' marks, checks in the validator and the token's TLS all came in one day. The drill's twin keeps the block off, so it had met few faults.
Do the five promises still hold when nodes fail under load, with the block really on?

## Method

The drill ran on the built-in engines, and with `-sole` on two shards. It now asks every data member for its write block between switches.
A second recorder, which is not in the repository, ran ten clients against a replica set and against two shards, each of three members, with elections after 2.5 s.
It killed, froze or cut off one control node, worker, gateway, router or member at a time, mostly within a switch, and crashed PostgreSQL. Its clients used the gateway and plain drivers, and one ignored the route.

| Its clients | What was checked |
|---|---|
| Payments, counters and sums of ten accounts | Each acknowledged write is there once, no refused one is, no read is stale, and the sides end equal |
| Payments that often overdraw, under `CHECK (bal >= 0)` | No balance is ever below zero |
| Two unique columns whose values go round a ring, crosswise, or to a new row | Each read matches the client's own model, and no free value is refused |
| A serial key and a serial beside it, numbered by the application on MongoDB and deleted at once | PostgreSQL gives only higher numbers |

## Results

| Run | Build | Requests | Faults | Switches made, of those tried | Pauses over 5 s |
|---|---|---|---|---|---|
| Drill, built-in, seed 7101 | aeee2ab9 | 65,522 | 80 | 16 of 16 | None. The longest was 1.7 s |
| Drill, `-sole`, seed 7201 | 5a60bea8 | 15,755 | 27 | 12 of 18 | A frozen secondary, 14 s. A frozen primary, 22 s for a payment |
| Replica set | aeee2ab9 | 19,076 | 24 | 23 of 27 | A frozen primary, twice, up to 16 s |
| Two shards | 5a60bea8 | 32,686 | 27 | 26 of 32 | A frozen primary, 15 s. A config secondary cut off, 15 s |
| Replica set | 072710b3 | 19,874 | 20 | 17 of 22 | A silent primary, three times, up to 14 s. A silent secondary, 7 s and 15 s |
| Two shards | 072710b3 | 30,313 | 11 | 11 of 15 | A frozen primary, 15 s |

**No write was lost or doubled, and no read was stale.** The block was on every data member in all 60 looks at a standby, and on none in all 70 at a live side or after the end.
It refused all 32 deletes by a user who had just been made. The validator refused 779 overdrafts of plain drivers. While MongoDB was live, 2,884 transactions moved unique values, and the application gave out 2,260 numbers.
No fault of a node of Tidemark's paused writes for over 5 s.

One more run planted faults: a block on the live side, both gateways frozen for 6 s, a counter lowered and one raised, a payment removed and a refused one added, unique values changed, a sequence set back, the check dropped, and a write to the standby. Each was reported.

## Two waits that the manual did not name

**A silent secondary can stop a majority.** An earlier run had seen this once, "for a reason that is not known". In all three cases here the other secondary was copying from the silent one, and took up to 14 s to choose again.
No write reaches a majority meanwhile, so a rollback is given up, and the roles cannot open again. `settings.chainingAllowed: false` has each secondary copy from the primary.
Two later runs of 072710b3 had it, with 54,892 requests, 39 faults and 36 switches of 49. No answer was wrong, and three silent secondaries paused writes for at most 1.1 s.

**A silent config secondary can stop a router.** The cutover itself paused writes for 0.6 s. A second later one router looked up the list of shards on the member that was cut off, and every call there waited 20 s for that lookup.
The other router did the same 2 s later, when a shard's member changed its state. So it can happen with no Tidemark. But the first lookup began 4 ms after Tidemark opened a change stream, and with no Tidemark ten such openings caused ten lookups.
A migration therefore makes it likelier. It was seen once, and twelve tries to force it with no Tidemark failed, so it has no test and no fix. Opening fewer streams is the thing to try.

## Wrong guesses, and what was not shown

- Two first runs were not ready after a minute, which looked like a unique index that could never be built. In the one whose logs were read, the build failed twice on values that were changing hands, and then passed in lockstep, as designed. Each try took 7 to 13 s at a load average of up to 220.
- One cutover was refused, before any pause, with "the way back cannot be used: context deadline exceeded", just after a router had been cut off. The next went through. The cause was not found.
- The token's TLS carried the nodes' and the Go client's calls through these faults on the real pair. Nothing else about it was tried.
- The load was about 130 requests a second on small tables, on a busy machine. The second recorder made no fault during the copy, and did not time the drift checks.
