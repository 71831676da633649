# Switching with hundreds of shards

## A refusal at the peak

On 1,000 machines a cutover was refused, because its try of the way back asked 400 storage nodes to catch up within 5 s and one did not. That try had also passed in the background a moment earlier.

| Step | Was | Is |
|---|---|---|
| The way back, in `cutover` | Both sides again | The new side only, if the live side is a built-in engine and passed in the last 15 s. PostgreSQL and MongoDB are always tried again, since a privilege may have been revoked |
| A storage node that is behind, in `check`, planning and that try | Failed the round after 3 s | Is asked again alone, for 12 s |
| Gates, resets, heads and the wait for the lanes | One failure started all shards over, or refused the switch | Each shard is asked again alone, for 15 s |
| The wait for blockers, and for the last checks | 5 s each | 30 ms more for each node, so 25 s at the design size |

The pause itself keeps its 2.5 s, which P3 needs. A shard that is silent for that long in the pause still has the attempt given up.

## The pause

A round of calls to 270 shards is some hundreds of packets each way through the leader's one link, and ends with the slowest shard. So we counted rounds, between the freeze and the opening of a cutover.

| | Was | Is |
|---|---|---|
| Drain | Polls of every shard, back to back: two or more rounds, in the way of the batches that they waited for | One call (`side.Sealer`). The shard waits for its own cursors, and logs the seal after them |
| Seal, and a check that the disk had not gone back meanwhile | Two rounds | In that call. A log that has the seal has the batches |
| The source's tables | All 900 described and mapped again, 8 to 20 ms | One call for the catalog's version |
| Open | One round | The same |

The wait is a command of its own and not a field of the old one, so a shard of an earlier release refuses it rather than sealing undrained.
The simulation's sides do not seal themselves. The conformance suite and the fault tests cover that path.

A rollback has one round to freeze and one to close, and drains into the one primary. Closing during the drain would save a round, but refuse reads for as long as a slow drain took, so we did not.

A lane stands still while it reads a hot key back. Among 540 lanes one is always in a slow read, and the drain waited for it. The freeze now cuts that read short.
We took this for the reason why rollbacks were twice as slow. A run on 100 machines then showed a rollback fenced for 0.11 s of its 0.43 s pause, and the rest in slow reads on the storage nodes, which were being scrubbed.
So the scrub of the live side now always gives way, and rests during the command.

These are 40 shards, 12 workers and 8 storage nodes on one shared machine, six switches a run, `c16ceb5` and `e659982` in turn. The later commit has other changes too, and the machine's load rose from 25 to 80 on 32 cores over the runs.

| Run | Fenced for, ms: before | After | Longest write's wait, ms: before | After |
|---|---|---|---|---|
| 1 | 25 to 84 | 30 to 46 | 88 | 55 |
| 2 | 58 to 149 | 28 to 50 | 173 | 113 |
| 3 | 70 to 109 | 39 to 85 | 146 | 496 |

The 496 ms was outside the fence, in the run with the highest load. We did not find its cause.

## The leader's load

A profile with 80 workers and 80 store nodes put two thirds of a third of a core in HTTP, nearly all of it heartbeats. A status read 20 times a second and the saved progress took about 8% each. Summing the tables for each scrub step, which we suspected, is now done once a plan.

| At the design size, by arithmetic | Was | Is |
|---|---|---|
| Heartbeats a second | 2,500 | 1,330. A worker that awaits a job's next step reports twice as often |
| Scrub steps a second | 670 | 330, and 170 during the copy, when the target is not scrubbed |
| A status of 900 tables (measured) | 85 KB | 8 KB |

Slower heartbeats hold a chunk about 0.15 s longer. They also made an old race likely: a question about a suspect that reached a worker with its new feed was dropped, and the court
waited out its 3 s. With 270 simulated shards, drift planted after a rollback took 2.8 s to be named. The feed now keeps such a question, and it takes 0.16 s.
