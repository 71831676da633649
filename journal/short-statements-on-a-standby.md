# Our own scans held up the standby's replay

## The problem

On 32 machines, under 20,000 writes a second, the standby's replay waited for a snapshot during 20% of the copy and 29% of the sweep, mostly for 0.2 to 0.8 s at a time. The log is decoded there, so each wait was lag.
The primary prunes its hot rows all the time. Without `hot_standby_feedback`, each such record waits for every statement on the standby whose snapshot is older, whatever table it reads.
Those were our scans, of 4 MB each. In 30% of the samples none was running any more: the server doubles its sleep after each look, so it waits up to twice as long as the statement takes.

| Option | Verdict |
|---|---|
| Hold the primary's horizon, as feedback does | Not built. A hot row's chain of versions would grow meanwhile, which the application pays for |
| Copy each chunk to a held cursor, and send it with no snapshot | Not built. The scans were computing or reading, and not waiting for the link |
| Start no scan while replay is behind | They do that already, since each keeps its turn until the standby has replayed a later beat |
| **Read a chunk in four statements** | Chosen. A chunk never needed one snapshot |

## Measured

Four scans ran flat out on a standby, under 20,000 writes a second, with the data in memory on 12 cores. Each size ran twice for 5 s, in turn.

| A statement reads | Million rows a second | The standby's lag, ms: p90 | Longest |
|---|---|---|---|
| The whole chunk | 2.6, 3.0 | 25, 32 | 67, 92 |
| **1 MiB** | 2.4, 2.5 | 10, 15 | 29, 36 |
| 256 KiB | 2.1, 1.9 | 5, 6 | 18, 21 |

The scans lose a tenth of a rate that is five times what any copy has taken. A chunk also costs three more round trips. The effect on a whole migration has not been timed.

**Test.** `TestScanOfAStandbyKeepsNoSnapshotForAWholeChunk`.
