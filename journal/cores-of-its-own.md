# Each rig gets cores of its own

## Problem

Most full runs of the suite failed, at a load of 100 on 32 cores. [The budget](one-budget-of-cores.md) counted cores and bound no process, so every server sized its threads for the whole machine.
[Waiting for idle cores](the-suite-starved-its-own-tests.md) only helped at the moment of admission, and traffic starts later.

## What a rig cost

One migration of 1,000 rows to a replica set of one, on 6 cores. These are single runs, and other work shared the machine.

| Step | Seconds | Processor seconds | Afterwards |
|---|---|---|---|
| Start MongoDB | 0.6 to 0.7 | 0.3 to 0.5 | The same |
| Start PostgreSQL | 0.7 to 0.8 | 0.8 | 0.24 s, and 0.24 of the processor |
| `up` | 0.9 | 0.8 | The same |
| `start`, until ready | 1.3 | 2.4 | The same |
| A cutover and a rollback, with their barriers | 2.9 | 3.2 to 3.8 | The same |
| Each second at rest | 1 | 0.5, or 1 with two shards | The same |
| Stop | **7.7** | 1.9 | 0.3 s |

**Wrong guess.** We expected the servers' start to be the cost. It was the gentle stop of the nodes, during which a rig held its cores.

| Change | Outcome |
|---|---|
| Kill the nodes at the end | 7.4 s less for each rig. `Node.Kill` on each in turn still took 3.2 s, since it waits for an orphan to be reaped |
| Copy a template in place of `initdb` | 0.55 s less. Copies share a system identifier, by which Tidemark tells servers apart. So each gets a new one, and `pg_resetwal` mends the checksum and the log |
| Data in memory | No gain for one rig alone. Kept so that thirty rigs do not queue for one disk, which we did not measure |
| A template for MongoDB, or other options | Not tried. Its whole start takes half a second, and its diagnostic data and preallocation were off already |
| Build the program once | Not done. It is one link for each of a few packages |

## Binding

| Option | Outcome |
|---|---|
| One core for each quiet rig | The migration above took 18.7 s against 14.5 on two, and no two threads would ever race |
| **Whole cores, two at least, and a shared pair for light rigs** | Chosen. A test then has the same cores on a small machine as on a large one |
| Grow a rig when it saturates | Not built. Every rig saturates as it starts, and its detached processes would have to be found |
| Wrap each command | Tests start nodes through the product's own code, in about a hundred places |
| **Bind the test's thread** | Chosen. A child inherits the affinity of the thread that forks it. The rigs bind their own starts too, since those come from other goroutines |

The wait for idle cores is gone. It also took 200 ms of the one line for each admission.

What runs in a test's other goroutines is not bound, and can still take time from a neighbour. That would need a process for each test.

## Sizes

Binding turns a weight that is too low into a failure of that test alone, and `cores.log` shows it.

| Rig | Bound to | Busy on average | Given now |
|---|---|---|---|
| A migration to one server, with one writer at most | 2 | 0.9 to 1.8 | 2 |
| The same under the example's transfers | 4 | 2.4 to 2.7 | 4 |
| Two shards, with one writer | 3 | 2.0 to 2.8 | 4 |
| Two shards, and a copy into 16 indexes | 3 | 2.8, **and it failed** | 5 |
| An upgrade drill on a replica set | 2 | 1.9, **and all five switches were given up** | 4 |
| An upgrade drill on two shards | 5 | 4.7, **and calls queued for seconds with no fault** | 7 |
| A whole cluster with two databases, offered 10,000 writes a second | 2 | Full, **and a cutover was given up in one run of three, with v0.6.0 too** | 4 |
| A story of an upgrade | 2 | 0.5 | 1, in a pair |
| The drills with every server replicated | Not measured | | 8 and 10 |

The starved copy shows a weakness of the product. It made no progress for 80 s, between calls that ran out of their 30 s and write conflicts. We suspect that each try met the transaction of the one before.

### What the first whole run showed

The sizes above left no room. Of 724 rigs with cores of their own, 226 kept over 75% of them busy on average, and 41 over 85%. Five tests failed with their cores full, one of them in an ordinary rollback on two cores.
So every migration between the real databases has one core more than that table gives, and so has a sharded MongoDB by itself. The sharded upgrade drill has seven.

## Before and after

A sample of 15 tests from five packages, with every kind of rig and one drill, took 477 s on 6 cores before and 345 s after. All passed both times.
That shows no gain: the old code shared its cores with a run of the whole suite, and the drills and sharded rigs were given more cores afterwards.
Rigs kept about 70% of their cores busy, which is the price of binding. The whole suite has not been compared.

## The benchmarks

`bench/realdb` had failed in every run since `abort` began to close the copy, because no test ran it. Each figure now runs at a thousandth of its size, in 15 to 40 s.
The first run found that `payments` failed too: with no claims, its driver wrote a field that the validator refuses.
