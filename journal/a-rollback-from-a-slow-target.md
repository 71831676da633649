# A rollback rests on the drain, not on the proof

**The problem.** A rollback had a cutover's conditions. So it was refused over 1 s of lag, one frozen router or one orphan, and for [25 to 35 s after a cutover at the peak](limits-that-stay.md). Those are the times when an operator wants it.

## The keys that a cutover leaves unread

After a cutover the watch of the source's log must read back the application's last writes. Most hot keys have changed again by then, so they become suspects and wait for verdicts. None of that says anything about the source, which wrote those rows itself.

| Option | Outcome |
|---|---|
| Do not wait for the watch at all | Not built. A foreign write on the source lies behind those keys in the same log, and would be served |
| Give the verdicts two queues | Not built. It changes the stored names and the rounds, and a round of 8,192 keys that has begun still takes seconds |
| **Read the old keys on the side, and judge the other suspects in the pause** | Chosen |

The watch now has two positions. Its search for foreign writes passes over the application's last writes, which a second goroutine reads back and marks as unread. A rollback waits for the search alone.
Once both sides are closed, two lookups settle a key exactly, with no lane to ask. So the pause compares every other suspect and all known drift, and the decision no longer needs both lists to be empty.
A row that the source refuses is on record before its lane's cursor passes it, so after the drain none can be missed. The cost is a reading of the stored suspects in each rollback's pause.

Replay then starts in the source's log from before the cutover. It would have called those old writes foreign, and blamed itself for versions that the target has since replaced. So a feed knows the edge before its own, and convicts nothing from before its own.

`realdb regret` times a plain `rollback` from the end of a cutover, less its pause. On four shared cores with a replica set:

| Writes a second offered | Before, s | After, s |
|---|---|---|
| 6,000 | 0.47, 0.84 | 0.34, 0.39 |
| 20,000 | 7.70, 9.30 | 0.92, 0.98 |

Each figure is one run. In the new runs the target had reached only about 8,000 writes a second when the rollback came. It has not been measured at 80,000.

**The old test was wrong.** It hung every lookup for 25 s, also those with which a lane reads back a hot key. That stopped replay, so with the proof out of the way it was refused over 19.7 s of lag, which no drain could have made up. It now hangs the lookups of the live side, and demands the rollback within 2 s.

## The waivers

- **`--slow-writes`.** Each gateway's share rides on the reply to its traffic report, and lasts until the next. So a lost leader slows nothing, and nothing is stored.
  The limit is half of replay's mean rate since the start, because half of the latest rate would run down to nothing where the lag is latency. It cannot give up when the lag stops falling: the lag goes on rising until replay reaches the moment when the slowing began. It gives up when replay applies no more than the gateways admit.
  With 400 rows a second offered to a PostgreSQL that could replay at most 250, it got through in 18 s. On the built-in pair, under 10,000 writes a second with the workers stopped 97% of the time, it got through from 7.1 s of lag in 22 s, and paused for 0.6 s.
- **`--max-pause`** is stored in the attempt, since any control node would otherwise abort it after 3 s. From 13 s of lag in that same setup, it paused for 19.8 s: the lag is no estimate of the drain.
  The first version passed its checks with a shard down, and would have frozen the others for the whole time. The wait for the proof had been the only check that asked every shard. The simulation found it.
- **`--accept-drift` and `--accept-loss`** keep the target's rows in the pause, where they are exact. Stranded rows are kept rows, and the decision's own transaction lists their batches. An attempt that is given up therefore strands nothing, and nobody makes a payment twice.
  Nothing yet says which writes shared a transaction, so `stranded` lists each refused row alone.
- **`--without-router`** is not stored. Only the freeze needs every router, and only the leader freezes. The router is still told, without a wait, in case it was named by mistake.

## Naming what does not answer

A router does not say which shard it waits for, so the errors named the healthy router. While calls are failing, the leader now greets each router and each shard's primary itself. If no shard answers it names none, since they may be reachable only from the routers.
