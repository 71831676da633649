# A gateway reserves room for rows before it calls a side, and refuses by measured speed

**Problem.** The gateway counted a request only after it had read it, and never counted replies. One request of 44 kB, with
1,000 gets of an 11 MiB row, took it past 4 GiB, and so did 100 requests of 32 MB at once. It also queued whatever fitted in
memory, so on PostgreSQL an overload was refused only when its 4 s had run out.

## Replies

Nobody knows a reply's size until the side has read the rows, and a write cannot be refused once it has committed.

| Option | Why not, or why |
|---|---|
| Reserve the worst case, 12 MiB for each op | Sixteen small reads would fill the gateway |
| Count rows as they arrive, and wait when full | Calls that each hold part of the memory wait for each other, and gRPC has read a whole reply by then |
| **Give each call a room, which the side enforces before it commits** | It costs one field in each engine's request. A wrong guess costs a second call |

The guess is twice the recent mean row of the queue, plus 256 KiB. A transaction that does not fit is sent again with 32 times as much,
up to 48 MiB, and is then `too_large`. Under both inputs above the gateway's peak was 1,182 MiB on PostgreSQL and 1,217 MiB on MongoDB.
That is the collector's limit of 1,200 MiB at work, so it includes garbage.

## Overload

Dropping whatever has waited 100 ms would make every refusal quick, but would turn each election and each switch into errors.
So a queue refuses on arrival, when it holds 1.5 s of work at the speed that it has measured while busy.

With that alone, 200,000 deposits in 2 s were refused within 42 ms on PostgreSQL. On MongoDB some refusals still took 4.6 s, and 5,120 deposits
timed out: twelve transactions of 1,000 writes each kept aborting one another, so the speed collapsed after it had been measured.
A queue now gives MongoDB at most 2,000 ops at a time. On an idle machine the slowest refusal then took 7 ms on PostgreSQL and 6 ms on MongoDB.
On one with six times as many busy threads as cores it took 200 ms.
