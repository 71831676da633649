# Noted keys are read beside their lane

## The problem

On 32 machines at 80,000 writes a second, replay fell from over 110,000 changes a second to about 15,000 whenever [large tables landed](loads-that-replay-never-meets.md), for 25 to 30 s each time.
The shards were 10% busy, the lag rose by a second each second, and the copy stood still.

A lane read its noted keys between two batches, table by table. One such read waits for four commits of the primary (two heads, a beat and the bookmark), for a turn on the standby behind the copy's scans, and twice for the standby's replay.
A commit took about 100 ms there. So a lane made one batch for each round of reads, and a shard's lanes wait for each other.
Each lane also moved the bookmark for itself. PostgreSQL makes those moves one after another, and the log's reader needs one for each batch.

| Option | Verdict |
|---|---|
| One move of the bookmark for all lanes | Built. It spares the reader, but the other waits still hold the lane |
| The log goes first while a lane is behind | Not built. It only shares out the waiting, and the notes, for which the copy waits, would go slower |
| **The read runs beside the lane, one at a time, for all its due tables at once** | Chosen |

## Why the rows are still right

The lane lists the notes and takes their keys before the read begins, so the read has every change up to the cursor of that moment. Until the rows come, it keeps for each key whether a change has replaced the row, and the partial changes since.
Applying those to the rows gives what holding them from the start would have given. From there the rules of the model apply unchanged.

The look at the target, which spares the rows that are stored already, now also comes while the lane writes. If it finds the row that was read, each later whole change is written by replay, and each partial one is gathered, as before.

A move of the bookmark serves only those who asked before it began, and goes from the highest commit that any of them relies on. So it fails for all if it would have failed for one.

## What it costs

- A commit of notes has up to 2,500 rows, where it had 1,000 beside the spared ones, since how many are spared is not known when the keys are taken.
- One locked table fails the read of the others that share it. Each is then read alone until it has succeeded.

**Tests.** In `TestReplayGoesOnWhileNotedKeysAreRead` a read takes a second, and no write waits 0.1 s. `TestKeysThatChangeWhileTheyAreReadEndRight` fails without either thing that the lane keeps.
