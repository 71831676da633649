# What the fixes after v0.5.0 cost

The connectors' benchmarks ran on `37a22117` and `825dcf26` in turn, three times each, on 32 cores that did nothing else. The figures are thousands of rows a second, in the order of the runs.

| Benchmark | v0.5.0 | With the fixes |
|---|---|---|
| Row store, `Execute/Get` | 1517, 1548, 1394 | 1039, 974, 1126 |
| PostgreSQL, `Apply` | 300, 288, 260 | 301, 305, 282 |
| MongoDB replica set, `Apply` by 100 | 52, 49, 45 | 45, 50, 51 |
| The same by 1,000 | 65, 62, 61 | 61, 75, 76 |
| Two shards, by 100 | 24, 26, 23 | 25, 26, 26 |
| The same by 1,000 | 53, 50, 46 | 46, 54, 53 |

Only [checking each get's sum](a-read-served-a-damaged-row.md) shows: the median falls by 32%. Replay is within its noise in both directions.

These tables are plain. The gateway's new work on both real databases, the stricter validator, and replay into tables that call their owner's functions were not timed in this way.
