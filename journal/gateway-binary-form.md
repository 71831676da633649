# The Go client's binary form

All figures are from a 32-core machine that other work kept at a load average of 30 to 40, with client and gateway in one process over a side that only waits 200 µs.

## The problem

The peak load to serve is 480,000 transactions a second. Over HTTP/JSON one costs about 160 µs of CPU, both ends together, which would be 77 cores. The profile is net/http and system calls: the gateway's own handler was about a tenth of it.

## Options

- **A batch in each HTTP request or gRPC call.** The reply waits for the slowest member, so a write that a switch holds would delay the reads beside it. Not built.
- **A stream of messages with ids,** answered in any order, on an upgraded HTTP connection. It shares the gateway's port and its TLS. A batch is whatever gathered during the last write. Chosen: 7 µs a transaction, and 500,000 a second on one connection.

Requests name their columns and tag their values, and do not carry packed rows. So a client needs no schema to write, and none can be stale. A JSON request is recast in the same form, so one decoder makes every check, and a held transaction can be decoded again if the plan changes under it. Replies do carry packed rows, with each table described once on a connection.

## Small writes

At first a fifth of the CPU was in system calls, because a link wrote as soon as it had one message. At 200,000 reads a second, open loop, in alternating runs:

| Writer | CPU, µs a transaction | p50, µs | p99, ms |
|---|---|---|---|
| Writes at once | 14.5, 13.4, 14.9 | 648, 728, 616 | 5.7, 5.2, 5.8 |
| Always 100 µs between writes | 9.1, 10.5, 10.8 | 968, 792, 808 | 5.2, 3.6, 3.7 |
| Writes at once, second series | 12.7, 16.7, 14.0 | 904, 536, 712 | 7.6, 2.2, 5.6 |
| 100 µs only after a write of four messages or more | 11.1, 11.1, 9.7 | 792, 776, 904 | 40, 5.1, 7.1 |

We took the last. It saves about a quarter of the CPU for about 0.1 ms at the median, and a quiet link never waits. The machine was too noisy to say what it does to p99.

## Bugs that tests found

- `CreateTable` decoded its reply into the caller's own slices. The race detector showed it.
- `Dial` returned at the first gateway to answer. If that one then failed, its reads were refused although another gateway was about to connect. The failover test failed once, and not again in 1,600 runs; delaying one connection by 300 ms made it fail. `Dial` now waits for every first try.
