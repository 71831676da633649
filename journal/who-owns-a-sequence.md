# `finish` closed sequences that SQL still needed

**Found by** the testers of the clients and of the operator's tools (models).

**How it showed.** `nextval` failed with "reached maximum value" after a `finish` that had not named the sequence: one that a monthly job used, one that had been called once as the manual said, and one that SQL drew from all the time after an upgrade.

**Cause.** Every sequence had to get an owner at `finish`, since a gateway could not reach PostgreSQL afterwards. So the doubtful ones were guessed to be MongoDB's. A `log_cnt` of 0 was taken for a crash, and it also follows every 33rd call. A missing counter was taken for no use.

| For a sequence that no gateway has drawn from | Outcome |
|---|---|
| Refuse `finish` until the operator has named an owner | Most schemas have idle sequences, so nearly every wave would be refused |
| Close it at a gateway's first draw | One stray draw would stop a job on PostgreSQL, with nobody there to be told |
| Always leave it open | Once PostgreSQL is retired, the first insert into a quiet table would fail |
| **Leave it open, and let the gateways go on reserving from it, unless nothing is left to use it** | Built. Both can draw, and no number repeats |

**Fix.** `finish` closes a sequence that a gateway has drawn from since the cutover. It closes any other only if no table stays, and it is seen to have stood still. It and its dry run name those that it closes and those that it leaves. A later wave's `finish`, or a repeated one, judges the open ones again. The guess from `log_cnt` is gone, so a sequence that a crash has moved stays open.

A sequence that Tidemark may not close no longer gets a counter beside it. If a gateway draws from it, `finish` is refused and prints the `GRANT`.

**Tests.** `TestASequenceThatTheSourceMayNeedStaysOpenAndServesTheGateways`, `TestEveryCallOfNextvalCountsAsDrawn` and `TestHeldSequenceStopsNoNumbersAndAnIdleOneWaitsForTheLastWave`.

**Cost.** An open sequence's numbers need PostgreSQL, to which a gateway connects for each block. If that is gone, the operator must say where the counter goes on.

**What is left.** After `finish --accept-unchecked` without the source, a sequence that both a gateway and SQL draw from can repeat a number until the source is back. The manual rules that use out. The counter then passes the sequence, which `TestACounterPassesWhatAnAbsentSourceHasGiven` shows.
