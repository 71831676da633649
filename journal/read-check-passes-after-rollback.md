# The manual's check of the fence let a stale read through

**Found by** the tester of clients' records (a model), under `fence: gateway`.

**How it showed.** After a rollback, a snapshot transaction through a quiet router still found the fence live, and read an old balance.

**Cause.** A router takes a snapshot at the latest time that it has heard of. The manual said that a read need not take a ticket.

**Fix.** Reads take a ticket too, as the gateway's do. A rollback has written every ticket, so an older snapshot conflicts and is run again. A program that follows the old advice must be changed, since Tidemark cannot reach its router.

**Test.** `TestNothingFromBeforeASwitchGetsPastIt/*/SnapshotThatTakesTicket` checks the new advice. No code changed, so it passed before too.

**Cost.** A write for each read.
