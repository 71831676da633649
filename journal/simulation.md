# The simulation

## The problem

The rules of the design were checked in small models, and the code was not. The bugs that matter here need
three or four unlikely things in one second: a worker that wakes after its feed has moved, a write to etcd that
lands after its caller gave up, a disk lost between a recopy and a cutover. Real processes seldom get there.
The core had just been written, and worked end to end without faults.

## The design

`test/sim` runs the real control nodes (three) and workers (two or three) in one `testing/synctest` bubble,
against `memside` and `memkv`. A seed fixes the sides' shape (shards, lanes, partial changes, the gap between
logging and visibility, log batches that cut transactions), a rate of message faults, and a few kinds of hazard.

| Actor | What it does |
|---|---|
| Network | Every call to a side, to etcd or to a control node can be slow, lost, unanswered, late or repeated. A late call lands up to 30 s on, or just after the next switch or the end. |
| Storm | Crashes, pauses (until after the next switch or the end; a few for a minute), partitions, restarts of every node, etcd outages, empty and old disks on the standby, lost logs, truncations, added columns. |
| Application | Two gateways: hot keys, deletes, updates of one column, `every_version`, swaps of unique values, rows that the other side rejects. |
| Operator | Starts, switches both ways, pauses, verifies, repairs, recopies, aborts and starts again, finishes. It spoils rows on the standby, with and without a log entry. It holds a switch at one step and strikes there. |

One seed in five is calm but for one node that is killed, paused or cut off at one step of each switch, with up to
1 s without etcd. There the clients demand a side to write to within 5 s.

The oracle is told of every write and every fence by the stores, as they commit. It takes nothing from the verifier.

| Promise | Check |
|---|---|
| two sides | No shard serves writes while a shard of the other side serves anything. |
| lost write | A shard opens with the latest version of every key, and takes no write on top of another version. |
| stale read | A client's answer is a version from no earlier than its call. |
| order, every version | A key's versions on the standby are a subsequence of the application's, with none left out where the table asks. |
| late write | Replay and loads write only on a standby, and never after `abort` or `finish`. |
| false drift, false alarm | Drift, a halt or a shard's second copy needs a cause that the simulation brought about. |
| missed drift | `verify` lists each spoiled key. |
| no progress | Within 60 s of the storm's end the migration is ready, and then both sides are right. |

### Options

- **A model of the protocol, apart from the code.** Not tried again. The bugs below are in the
  bookkeeping around the rules, which a model leaves out.
- **A scheduler of our own.** That replays exactly, but the core would have to be written without goroutines.
- **Comparing histories at the end.** A later write to a hot key hides a lost one. Checking at each commit does not miss it.
- **One stream of random numbers.** Any two goroutines that swap places would change every later decision.
  Each message instead draws from a hash of the seed, its sender, its name and the time, and each actor has its own stream.

### How exactly a seed replays

Not perfectly. Delays differ to the nanosecond, so few things happen at one instant, but Go still picks among ready
`select` cases, map orders and goroutines. `TestReplay` plays seeds twice and compares the time and name of every message.
With one CPU (`-cpu 1`), 289 of 300 played out the same. With four, 34 of 50 did.
So a failure prints its story as it happened, and does not rely on being run again.
A change to the core or the simulation gives a seed another story: the seeds below are those of the day, and short scripted tests keep most of the bugs out.

## The bugs

| Seed | What happened | Cause | Fix |
|---|---|---|---|
| 3998, 3838 | **Acknowledged writes were lost in a rollback**, and no drift was reported. | A table's recopy records the positions up to which both logs are skipped. A target shard then lost its disk and gave out those positions again, so after the cutover the way back skipped the application's writes. | A commit limits the skips to the seals' positions, and a reset clears them for its shard. |
| 4805 | `verify` passed over a spoiled row. | The shard had just gone back to an old disk, and reused a position that counted as proven. No lane had noticed yet. | `verify` waits for one batch of every lane. A switch already did, by its drain. |
| 2263, 2642, 2081, 1479 | After a restart, a halt or a new sweep for a log that was not lost. | A save of progress whose answer was lost landed on top of a later one, after the log had been let go. The same could erase drift. | Each save, and each round of verdicts, first rewrites a key that its writes depend on. |
| 202 | The same false halt. | A worker woke, got its feed back, and went on from its own old checkpoints. | A worker drops a feed that its orders have outrun, and a fault from behind the checkpoints is ignored. |
| 3023, 3992, 5441 | A new sweep for a log that was not lost. | A leader that had been replaced handed out feeds from an empty board, and acted on the fault. Its changes to the state did not depend on its term. | They do now. Only a switch's decision is open to any node. |
| 120 | The copy never ended. | A new column made the worker begin its task again under the same claim, and the board ignored the lower counts for ever. Its count of shed ranges could also have dropped one. | A report names its run. A second run gets a new claim. |
| 311 | Two rows that had swapped unique values differed for ever. | A plain verdict replaced the one that said "rejected; write it again". The two rows can only be written together. | A rejection is kept apart until the key is equal. |
| 7162 | `recopy` failed for ever. | The migration was halted, a shard had lost its disk, and a table had a new column. Reshaping needed the shard that only the recopy would restore. | A full recopy prepares such a shard first. |
| not recorded | A control node crashed. | A job was cancelled while it waited for the sides, and read a state that was nil. | The state comes with the error too. |

Causes were worked out from the stories and the code, and each fix made its seeds pass.

Two more came from reading. An attempt was named by its number alone, so only a timeout kept a node that slept through
an abort and a new start from deciding the new migration's attempt. And a leader that woke after a later switch read a nil error.

The simulation was itself wrong in four ways. Its operator did not answer a halted table, and its storm did not end while the operator insisted.
It demanded equal sides while a row that the source rejects, written late, was still live (seed 58323).
And its order check objected when a stranger deleted a row during the copy and a held chunk then filled the gap (seeds 3745, 5750). That delete
leaves no marker, and the sweep finds the row, so the check now allows that one load.

## Each rule is needed

`TestEachRuleIsNeeded` builds the simulation once with `go test -overlay`, with one piece of text replaced for each rule, and runs seeds
until a promise that the rule guards breaks. The product has no switches for this. All 18 mutations fail, each within the first 400 seeds.

| Rule taken out | What breaks |
|---|---|
| cursor, both watermarks, discard, marker, close, partial changes, re-read (its wait, and the later changes laid over it) | order, or false drift |
| lost data, drain | lost write |
| forward-only fence, close of reads | two sides |
| seal | late write |
| single decision | false alarm: the way back has no cursors |
| no one process needed | pause |
| abort's refusal | the abort is accepted while the target is live |
| proof from read-back | missed drift |

## The long run

`go test ./test/sim -run Seeds -seeds 100000 -timeout 0`, on the code of commit 7ef03fb, took 34 minutes and 119 CPU-minutes
(72 ms a seed) on a shared and overloaded machine. 99,999 seeds passed. The other was 58323 above, in which Tidemark rightly reported the rejected row.

| In 235 virtual hours | Count |
|---|---|
| Transactions checked | 16,115,358 |
| Cutovers, rollbacks, attempts given up, aborts | 96,768; 47,933; 4,916; 8,171 |
| Nodes lost in a calm switch, with no pause over 5 s | 29,579 |
| Messages slow, lost or late; repeated | 2,637,162; 3,233,202 |
| Crashes, partitions, restarts of every node, etcd outages | 79,288; 41,625; 30,395; 38,775 |
| Pauses; until a switch or the end; of a minute | 36,517; 12,318; 329 |
| Empty disks, old disks, lost logs | 35,018; 27,629; 37,047 |
| Rows spoiled, rejections, truncations, added columns | 78,779; 294,982; 30,039; 18,105 |

In a separate 1,000 seeds with 265 nodes lost in calm switches, no transaction was held for 3 s.

## What it does not cover

- The connectors, the engines, etcd and the gateway's own code. The simulated gateway and control client follow the real ones' rules, and are not them.
- The scrub, generated columns, and a live side that loses data.
- A pause holds a process's messages. Its timers still run.
- An operator's command that arrives after its sender has given up.
- A write to the standby by a stranger in the instants before the seal. It becomes live, and is reported as drift afterwards.

One hole was seen by reading, and is outside what the simulation does:

- A source that comes back empty while the target is live is prepared as live at attempt 0, and made a standby one call later.
  In between, a gateway that has heard of no switch at all could write to it. That [has been closed](a-source-prepared-as-live.md).

A second, a `Prepare` that lands after an `abort`, [has been closed](a-shard-that-goes-back-in-time.md#the-late-prepare).
