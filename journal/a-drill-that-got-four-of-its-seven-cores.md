# A drill got four of its seven cores

## Problem

The suite passed on one machine and failed in CI, in 38 minutes on each. In the upgrade drill on two shards a payment waited 9 s under no fault, and three rollbacks were given up in the freeze.
CI keeps only what is printed, so the drill's `cores.log` was lost. The summary said that 4.3 of its 7 cores had been busy, which seemed to rule out starvation.

## It was starved

The same drill, bound to different numbers of cores, while other tests kept the load average between 20 and 95:

| Cores | Runs | Length | Switches made | Pause: median, longest | Busy |
|---|---|---|---|---|---|
| 7 | 5 | 33 to 48 s | 3 of 3 | 0.4 to 0.7 s, 0.5 to 0.9 s | 3.6 to 5.0, and 5 to 6 under traffic |
| 4 | 1 | 175 s | **3 of 6** | **1.5 s, 2.1 s** | 3.6 |
| 4, with every command logged | 1 | 226 s | 3 of 4 | 2.7 s, 2.8 s | 3.7 |
| **7 in CI** | 1 | 225 s | **3 of 6** | **1.5 s, 2.2 s** | 4.3 |

On four cores the three rollbacks were given up in the freeze, one with CI's very message, and the first of them came at 2 minutes, as in CI. The longest payment there took 4.4 s, so the wait of 9 s itself was not reproduced.
Nothing stood still. A `find` that computes for 1 ms spent 60 to 100 ms in a router, and a write through the gateway, which is about ten such calls, took 1.5 to 2 s.
The two minutes are the drill's 40 calls to the first wave's table, one after another. CI's cores were about as fast as ours: `internal/core/verify` under the race detector took 26 s there with its build, and 22 s here without.

**So the drill in CI computed as much as four cores do, and we did not find what kept it from the other three.**

| Guess | Outcome |
|---|---|
| Something unbound ran on its cores: a compiler, a test's goroutines, the shared PostgreSQL | No. That counts as busy, and the cores would have shown as full. A drill's clients and checker are in its own bound process, and releases are built before any test starts |
| The load average of 141 | No sign of anything. It counts the threads that queue within a rig's own cores, and it came minutes after this drill. The drill passed here at 95 |
| The killed gateways left their locks | No. CI's last cutover, from PostgreSQL, paused for 2.2 s too, and the twin, which is in no migration, waited as long |
| Every `mongod` of the suite is in one session, and so shares one weight against each node's own | **Wrong.** With the weight of 87 more threads in its session, the drill took 38 s |
| The host kept the cores from the virtual machine | The likeliest, and not shown. Such time counts as neither busy nor idle. Here it reached 0.5 of 7 cores. |

## What changed

- The sharded upgrade drills have 10 cores. The share that CI got would be 6 of those, and they want 5.5. The drill with a late commit has 7, since it kept 4.2 of its 5 busy, and the upgrade on a replica set has 5, since it kept up to 3.5 of 4. No limit, timing or workload changed.
- A failed test prints how many of its cores were busy, how many the host took and for how long they were full. The summary has the first two for each minute. The next such failure will name its cause.
- A failure is printed when it happens, and not when its package ends.

We looked for waste that would let the drill do with less. MongoDB takes 3.5 of its 5.5 cores. The largest part of that, the change streams' requests every 10 ms, is a ninth, and it bounds a rollback's drain.

## The other failure

A test expected "a config server is behind", and got a closed connection. Tidemark closes a connection under its caller when it cuts off a router.
A read that waits for the locked member puts its router on trial, and that router may itself be waiting for the member, while the other passes. That sequence is inferred, and was not forced.
The look now reads again until it has an answer or its time is up. `TestLookAtTheConfigServersOutlastsARouterThatIsCutOff` drops the connections.
Two tries at that failed the test: when one call loses its connection, the driver fails the others with an error that passes for a server's and is not labelled as the network's.

Of the other tests of known bugs, one expects a deadline to pass. Its work takes 41 s against 2.5 s. Those that take any error for the symptom keep a process frozen throughout.

## Where the suite's time goes

Fifteen tests of `test/realdb`, every 45th by name, held their cores for 13.8 s each. No wait was large: the servers' start took 2.3 s, `start` 0.9 s, the waits for ready 1.7 s and the barriers 1.0 s.
Three commands took 11 to 16 s each. The summary's "computed" leaves out the nodes, which detach, so rigs are busier than it suggests: 54 to 59% in this sample, against 35%.

| Change | Gain, from single runs on a shared machine |
|---|---|
| MongoDB starts beside PostgreSQL and the nodes | The start takes 1.6 s in place of 2.3. With the next row, the sample took 191 s in place of 207 |
| A regular expression with a counted class of all letters is no longer compiled by every process | That package starts in 0.5 ms in place of 11, as medians of 15. A whole command took 43 |
| A drill runs as the tests' own program, and not through `go run` | About 2 s of each drill's start, and a link for the first ones |
| Lift the cap on the drills' last two proofs, which take 17 s each | Not done. The cap also cuts the table into small chunks, whose borders those proofs test |
| Poll more often in `wait` | Not done. It would save about 1% |
| Split the simulation's run under the race detector | Not done. It holds 1.6% of the cores' time, and ends 20 minutes before the suite |

That should save about two minutes, and the drills' added cores cost over one where they did not starve. The whole suite has not been timed again. The goal of 25 minutes is missed.
