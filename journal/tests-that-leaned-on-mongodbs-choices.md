# Tests that leaned on what MongoDB happens to choose

**Found by** CI, where one of the connector's tests failed once in many runs, and then by a search for its like.

## The search

Repeating a test finds a failure of one in 500 too slowly. So a scratch build made the rare choices common:

| Change | What it found |
|---|---|
| The driver uses only the nearest router | Nothing more than CI had |
| A sleep of up to 0.4 s after a server is killed or paused | The second row below, in the first run |
| Checkpoints every 3 s, the no-op writer and the routers' user cache every second, and autovacuum every 2 s | The third row, by way of the checkpoints |
| Random sleeps in the tests' helpers, before calls to either database, and around the leader's decisions | Nothing |
| Twelve rigs on six cores | Starved drills, a switch that was rightly given up, and the last row. It suits the connectors' tests, and no test that bounds a switch |

## The kinds

None was a bug of the product.

| What the test took for granted | What happens | Fix |
|---|---|---|
| Forty writes reach both routers | The driver leaves out a router whose round trip is 15 ms over the other's, and one slow first answer is enough. In CI the second router had never heard of the locks' collection when the config server froze. That the round trip was the cause is inferred | The test writes through each router by name |
| A router still knows its shards just after the config server is killed | It sees the connection close, and asks for the list again | The test pauses the server for that write, which takes a router 10 s to notice, and then kills it |
| A database's home is the first shard | It is the one with the smallest files. A commit that was to be delayed away from home then ran on its own coordinator, which no fail point stops | The transaction begins at home |
| A router spreads reads over both secondaries | The same 15 ms apply. This was found by reading, and has not been seen | The tests' routers take any member |
| The built-in shard's largest file outlasts a restart | After some 40 s of replay, which takes a starved run, a file of pages is sparse and the node removes it | The test chooses again. It can still damage a file that is just being removed, and then waits in vain |

**Wrong guess.** The third looked like a horizon that covers half a transaction, and then like the work of the session cache. The count of changes showed that the commit had not been delayed at all.
