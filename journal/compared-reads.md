# Compared reads leave the verdict to the lanes

**The problem.** The proof shows that the sides are equal, but not how the target answers the application's own mix of keys, and it leaves the target's cache cold. A plain comparison raises a false alarm whenever a write is on its way. In the test, nearly every read of a hot key just after its write was unequal.

**The options.** A gateway could bracket each read with watermarks, wait for the key's lane, and search the log for a change in between. That was not built, since it gives every gateway a log reader.
Reading the live side again is not exact, because a hot key can return to its old value. So an unequal key becomes an ordinary suspect, and its lane judges it. It counts as different only if it is drift.

**The bounds.** A gateway keeps a hash of each sampled row, in a queue of 1,024, and drops the rest. The leader stores at most 16 suspects each 100 ms, and none while a switch is asked for, since they would keep a cutover from committing. The others stay inconclusive.

**What failed.** The first version hashed whole rows. PostgreSQL gives a gateway its excluded columns, so no row of such a table was ever equal. The hash now leaves out excluded and generated columns.

**What it does not show.** The closed side is read by a lookup past the fence, one key at a time. Its latency lacks the gateway's queue and the fence's check, so it is a lower bound.

**Its cost to production.** The goal at 1% was under 2% of p99. No rise was seen, but no run was precise enough to show that goal.
Six more runs of three rounds, by `scripts/slowdown` on 32 cores under 5,000 writes and 25,000 reads a second, gave 0, −9, +3, −46, −65 and −4% for reads, and +8, −15, −5, −40, −62 and −6% for writes. The host withheld CPU in the last three.
On four shared cores the ready migration itself, with no compared reads, raised the reads' p99 by 74%. In the three undisturbed runs on 32 cores that was −3, +20 and +12%. PostgreSQL and MongoDB were not measured.
