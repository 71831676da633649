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
| Read the primary under the throttle, as before | The operator planned for a primary that serves no copy |
| Wait for a while, and then read it | The same surprise, later |
| Have all reading wait | Replay's lookups, the checks of a switch and the scrub use the same path. A dead standby would block a rollback |
| **Have the copy and its sweep wait, and let the rest go on** | Kept. The scrub and `verify --full` can still reach the primary, under the throttle, and its own key indexes are audited there as before |

Waiting needs a way on, and a migration's URL could not change. `tidemark passwords` now also takes a new `tidemark_standbys`. Listing the primary's own address asks for the old behaviour beforehand.
That is the same rule that ends the wait after a failover: a listed server that is a primary is no standby to wait for.

An error about the table, such as a value that cannot be read, is tried once on the primary, since only its word may halt a table. It does not count against the standby.

**What is left.** Where the URL lists no standbys, only the process remembers that it had one. A worker that connects while all are down finds none, and reads the primary.
