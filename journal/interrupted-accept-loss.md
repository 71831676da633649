# An interrupted `accept-loss` locked the application out

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `finish`, MongoDB was restored to before the cutover. `accept-loss` was interrupted, and its second run said that no shard had lost data. MongoDB refused the application for good.
PostgreSQL had the same mistake: a restored source kept its slot and its publication, and its moved tables lacked their lasting closure.

**Cause.** `Retire` first stores that the migration has ended. From then on `Fence` shows nothing to end, and that was all that `accept-loss` looked at.

**Fix.** It also asks whether a `Retire` was cut off (`side.Gradual`). Each side tells by something that `Retire` removes late: MongoDB by the migration's control documents, and PostgreSQL by its publication or, if it is live, its state.
The next migration's `Prepare` and the leader's closing of a restored source use the same test.

**Tests.** `TestAcceptLossThatFailsHalfWayOnTheTargetCanBeRunAgain` and `TestAcceptLossThatFailsHalfWayOnTheSourceCanBeRunAgain`.

**Cost.** Between waves, two more short queries for each earlier wave in the leader's look at the source, every 2 s.
