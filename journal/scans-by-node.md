# Handing out scans by the node that has their rows

## Problem

On 1,000 machines about 540 walks read 400 storage nodes. A task was about 860 MB, so it crossed some eight nodes, and nothing knew where a walk was.
Walks that fall at random leave a quarter of the nodes idle, and a slow node collects them: those that reach it stay longest.

Planning was slow as well. The leader split about 150 tables, eight at a time, each split waiting for the slowest node that had a part, while every worker idled. It did so before the copy and again before the sweep.

## Decision

The row store says where each table passes from node to node, with sizes, in one call to each node (`side.Placer`). The leader makes that call while it waits for the lanes and opens the gates.
A task is one such extent, about 100 MB at the design size. Small extents join their neighbours, so there are at most about 32 tasks for each slot.

The next task comes from the node with the fewest scans running, and among those from the one with most left.

That makes about 9,000 tasks, or over 1 MB of JSON to save twice a second. So the saved progress joins up to 16 neighbours that have yet to start.
A new leader does not know those tasks' nodes, and hands them out as before. That costs time only after a failover in the middle of a copy.

## Numbers

These are from a model, not from machines: `go test ./internal/role/control/schedule -run Wastes -v -machines 1000`. It plays the real board against 240 workers of 3 slots
and 20 to 30 MB/s, with 930 GB on 400 nodes. A walk reads 32 MB ahead, and its last chunk is held for 0.6 s.

| Seconds to copy | The machines allow | Ranges span nodes | By node |
|---|---|---|---|
| Workers set the pace (a node gives 60 MB/s) | 154.5 | 172.8 | 165.2 |
| Nodes set the pace (12 MB/s) | 193.8 | 402.0 | 209.2 |
| Workers set the pace, and a tenth is killed a third of the way | | | 177.8 |

## What did not pay

We expected the tail to be most of the 11 s that is left, and tried 14 settings of three rules, on a slightly earlier layout of the model.

| Rule | Workers set the pace, s | Nodes do, s |
|---|---|---|
| None | 166.0 | 209.2 |
| Split the task with most left, not the oldest | 165.8 | 208.8 |
| Split only for a worker that has no task at all | 166.0 | 209.6 |
| That, and fewer tasks for each worker as the queue runs out (the best of five rates) | 164.5 | 211.0 |

None was kept. A task of 100 MB is half read ahead by the time that it could be split. The tail is about 5 s. The other 6 s is lost all along: a worker's tasks are of one size, so they end together,
and it idles while their last chunks are held. Starting the next task as soon as a walk has read its range would mend that, and take two thirds more memory. It is not built.
