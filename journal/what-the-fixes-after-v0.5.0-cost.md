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

## The gateway

`37a22117` and `6add9e7f` ran in the same way. Clients sent one op at a time over HTTP, for 3 s, to 990 keys of which a tenth got nearly half. The figures are requests a second. After every run the balances had grown by exactly the adds that were acknowledged.

| Live side | Op, clients | v0.5.0 | With the fixes |
|---|---|---|---|
| PostgreSQL alone | get, 16 | 3594, 3433, 3637 | 3531, 3456, 3505 |
| | add, 1 | 383, 320, 313 | 369, 334, 324 |
| | add, 16 | 2514, 2134, 2299 | 2475, 2197, 2262 |
| PostgreSQL with a standby in its URL | get, 1 | 558, 465, 465 | 295, 313, 368 |
| | get, 16 | 3580, 3522, 3415 | 2672, 3037, 3005 |
| | add, 1 | 401, 341, 325 | 224, 247, 233 |
| | add, 16 | 2484, 2179, 2145 | 1776, 1892, 1911 |
| MongoDB, one member | get, 1 | 271, 212, 226 | 238, 214, 237 |
| | get, 16 | 2641, 2275, 2588 | 2551, 2402, 2392 |
| | add, 1 | 157, 128, 143 | 159, 126, 127 |
| | add, 16 | 1025, 971, 979 | 992, 943, 974 |

Asking the standby before each batch costs a lone client a third of its rate, and 16 clients 13% to 15%, on one machine. The rest is within the noise.

These tables are plain. Replay into tables that call their owner's functions was not timed in this way.

## A proxy before PostgreSQL

`37a22117` and `9c8b54d5` ran in the same way, on a slower host. The proxy is socat on the same machine, before a primary that has a standby.

| Live side | Op, clients | v0.5.0 | With the fixes |
|---|---|---|---|
| PostgreSQL alone | get, 1 | 429, 518, 487 | 501, 539, 483 |
| | add, 16 | 1657, 1719, 1644 | 1696, 1759, 1744 |
| With a standby in its URL | add, 1 | 343, 371, 353 | 272, 211, 267 |
| | add, 16 | 1693, 1856, 1698 | 1631, 1374, 1597 |
| Behind the proxy | get, 1 | 465, 421, 396 | 56, 55, 59 |
| | get, 16 | 1980, 2018, 1786 | 438, 434, 443 |
| | add, 1 | 315, 356, 312 | 52, 53, 55 |
| | add, 16 | 1628, 1742, 1618 | 405, 407, 404 |
| MongoDB, one member | add, 16 | 887, 933, 939 | 852, 912, 954 |

Only a new connection shows that a proxy has moved to a promoted standby, so each batch waits for one. That adds about 16 ms, and costs a lone client 85% of its rate and 16 clients 75% to 78%. Listing the servers themselves in the URL avoids it.

The document store's `Execute/add` gave 655, 506 and 537 thousand rows a second on v0.5.0, and 555, 486 and 599 with its leader's check of each write's keys. That is within the noise. The copy's check of each row's sum was not timed.
