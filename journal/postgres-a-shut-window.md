# A shut TCP window lets one stream carry the peak over a network

## Problem

At 80,000 writes a second between machines, replay carried about 72,000 and fell 14 s behind in four minutes. We suspected the one worker that has all the lanes.
Sampling each machine's processes showed otherwise: the WAL sender had a whole core, the network tunnel beside it had three quarters of another, and the worker used two of eight.

The sender writes Begin, the row and Commit with a system call each, and sets `TCP_NODELAY`. While the window is open, each call makes a packet.

## The options

| Way | Verdict |
|---|---|
| Follow the log through SQL windows, with `pg_log_standby_snapshot()` to keep the restart point near | Not built. Each call would decode some of the log again and sync the slot's file, inside a switch's pause too, and one long transaction pins the restart point |
| Spread the lanes over workers | Not built. It does nothing for the sender |
| Keep the receive window shut for tens of milliseconds, so that the calls append to the sender's buffer | Kept |

The last was [already used on loopback](postgres-reading-the-log.md), and [had been tried](postgres-backlog-in-windows.md) on a network with no gain. That reader took a short read to mean that it had caught up.
On a network a short read is usually the end of one window, with the rest waiting for the update, so it rested when it should have read on.
Each message carries the time at which it was sent, so the reader now rests only after one that took no longer to arrive than the quickest of late.

## Measured

These runs chose the window, with a reader that rested after two reads of 2 ms that each brought under 96 KB. A program read the stream through the connector's socket and threw the changes away. PostgreSQL 18 and the reader had 8 cores each, 2 ms apart. Each figure is one run of 6 or 8 s,
in thousands of single-row transactions read a second.

| Receive buffer asked for, and the burst | 80,000 written | The sender's CPU, cores | 130,000 or 140,000 written |
|---|---|---|---|
| Left to the kernel | 52, 66 | 1.0 | 76, 113 |
| 100 KiB, 1 MiB | 68 | | |
| 208 KiB, 1 MiB | all, lag p99 0.14 s | 0.65 | 127 |
| 208 KiB, 2 MiB | all, 0.16 and 0.18 s | 0.6 to 0.7 | 117, 134 |
| 320 KiB, 2 MiB | all, 0.28 s | 0.68 | 112 |
| 512 KiB, 2 MiB | all, 0.28 s | 0.63 | 119 |

The plain reader is not always slow: when its congestion window fills, the same appending happens by chance. That explains the wide spread of the earlier runs.

## What the whole pipeline then showed

Each of these failed only on the full layout, where the round trip grows with the load on the machines.

| Reader | At 80,000 writes a second |
|---|---|
| 208 KiB, resting by the bytes read | Lag p99 0.34 and 0.57 s on one cluster, and 2.0 s on the next. When the link slowed for a moment, every read looked small, so the reader rested while it was behind |
| 208 KiB, resting by the time sent | Kept up for 50 s. The round trip then grew, the window carried only 30 MB/s, and it fell behind |
| 640 KiB, rests of up to 40 ms | Lag p99 1.3 s. Most of each burst fitted the open window, so the sender was back at 0.9 cores |
| **416 KiB, rests of up to 70 ms** | The sender has 0.75 cores, and [keeps up with the peak](figures-postgresql-to-mongodb.md#the-peak) |

**Once behind, it never came back.** From 128 MiB behind the reader took up windows through SQL. Each window reads again from its slot's restart point, which under this load was 1 to 1.7 GB back.
A round took 10 s and all of the server's free cores, and left more than 128 MiB for the next. The lag stayed between 10 and 30 s for five minutes, and the application's own rate fell to 71,000.
Any stall would have led there, a failover too. A round now starts only if the backlog is longer than the distance to the restart point, so the last part of any backlog is left to the stream.

**The window can still be the limit.** Once in the ten-minute run the path from PostgreSQL slowed for half a minute, while a second benchmark was starting in the same network. The stream fell to between 39,000 and 65,000 a second for parts of it.
A window that grows while messages arrive stale would cost the sender nothing, since its buffer is then never empty. That was not tried: shrinking it again can drop packets.

## The price

A rest adds up to 70 ms of lag, and only from 4 MB/s on. Linux doubles the buffer that is asked for, after cutting it to `net.core.rmem_max`. That was 4 MiB here.
Where it is 208 KiB, as it long was by default, the second row above applies, and the setting should be raised. A link on which five pings all take over 5 ms is left alone.
What remains is the sender's decoding, about 8 µs a transaction.
