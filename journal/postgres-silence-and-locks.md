# A silent PostgreSQL connection is judged by asking the server, not by a deadline

When open connections went silent and new ones worked, as in a failover that moves the address, replay was still dead after 240 s. No read had a deadline.

| Option | Verdict |
|---|---|
| TCP keepalives | They were on. A proxy or a frozen server still answers them. |
| A deadline for each call | No number fits. Making a slot waits for every open transaction, and a WAL sender that cleans up after a huge transaction is silent for minutes. Cutting it off makes it start that transaction again, for ever. |
| **After 2 s, ask on a new connection what the session is doing** | Chosen. |

If the session is gone, or is waiting for its client while we are waiting for it, the link is at fault. If no new connection can be made, so is the server.
One wrapper around the socket covers every pool, the log and its helpers, and costs two atomic additions a read.

## A paused gateway

A paused gateway held a row for 10 s, the idle timeout. A shorter timeout alone is no cure: up to eight of its sessions queue for a hot row, and each takes it in turn.

Sending `COMMIT` with the statements, in one round trip, would leave nothing to hold. We did not, because the gateway must be able to refuse after it has seen
the results: for a missing row, a changed column, or a reply that is too large. Every lost connection would also have become an unknown outcome.

Instead a session waits for a lock for less time (0.5 s) than the holder may idle (1.25 s). A running gateway starts the transaction again, and a paused one cannot, so the queue
empties before the holder is ended. No server timeout covers a client that stops in the middle of a result, so the leader also ends our own sessions that block another.

## Naming the table of a row that cannot be sent

A `jsonb` value can be small on disk and over 1 GB as text. The server then fails in the output plugin, and its error names no table.
But it describes each table just before a stream's first row of it. So the failed transaction is read once more, as the first of a new stream, and the last table described is the one.
If the transaction had already written to that table and to others, the halt lists them.

## Shutdown

A fast shutdown waits until each WAL sender has sent everything, and a reader with a full queue reads nothing. Closing the stream whenever the queue is full would decode a large transaction
again after each stall. So a blocked reader pings twice a second, and lets go only when the server says that it is shutting down.
