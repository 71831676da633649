# A lost standby sent the copy to the primary

## Problem

Each process chose one standby at random. After any failure there, or 2 s of lag, it read from the primary for at least 10 s, although other standbys were fit.
A large scan can itself cause that lag. So the heaviest reading of a migration could land on production because of a hiccup, and with few workers most standbys were never read.

## Choice

Every fit standby is read, the least busy first. A read that fails goes straight to the next, so it costs one scan, or 2 s where the standby is silent. A search a second later, and then at doubling gaps, takes the standby back.
The log's decoder has its own patience. It gives up after 250 ms of lag, which is no reason to stop the scans.

With none left:

| Option | Verdict |
|---|---|
| **Read the primary under the throttle, as before** | Kept in the end, although the operator may have planned for a primary that serves no copy |
| Wait for a while, and then read it | The same surprise, later |
| Have all reading wait | Replay's lookups, the checks of a switch and the scrub use the same path. A dead standby would block a rollback |
| Have the copy and its sweep wait, and let the rest go on | Built, and undone |

Waiting was a wrong guess. A standby may never come back: after a failover it can be on an abandoned timeline, or follow a server that was promoted by mistake.
In both cases the `recopy` then waited for an operator, where v0.6.0 had reached a cutover by itself. The throttle already protects the primary, and `max_rate` and `pause` protect it further.
`TestChunksComeFromAStandby` had been changed to expect the wait, and is as it was again. What stays of that design is that `tidemark passwords` takes a new `tidemark_standbys`.

An error about the table, such as a value that cannot be read, is tried once on the primary, since only its word may halt a table. It does not count against the standby.
