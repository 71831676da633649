# A number lost its zeros with its column's scale

**Found by** the tester of the core and the connectors (a model).

**How it showed.** After a cutover a driver wrote 5 into a `numeric(10,2)`, which read as `5.00`. The column became `numeric`, and the same document read as `5`.
PostgreSQL still had `5.00`, so that was drift, which blocked the rollback until `repair`.

**Cause.** A document's number is padded to its column's scale as it is read. `rescaled` in `schema/meaning.go` does not count the loss of a scale as a change, so it is followed.

**At first no fix was built.** Three were weighed by reading the code:

| Way | Why not |
|---|---|
| Count it in `rescaled` | Each such change would halt its table, also where every document has its zeros, which works today. A table that cannot be compared in a minute would then refuse `recopy` |
| Go on padding to the old scale | A 5 that is written afterwards would read as `5.00`, unlike on PostgreSQL |
| Pad the documents first | Nothing but the application writes to a live target |

**Fix.** The third way, since its objection no longer held: new columns are filled in on a live target. Before the change is followed, the table is scanned as if the column had no scale. Each row that then reads otherwise gets an `update` of no column, which stores it as it reads under the old plan.
That is an ordinary write, so it is atomic beside the application's and reaches PostgreSQL by the log. A pass that stayed out of the log, as the filling does, would have left 5.00 in a document whose insert was yet to be replayed as 5.

**The first try was not enough.** With a driver inserting all through the change, the migration never became ready again. Replay goes on under the old plan until the new one is stored, so it pads what is written behind the pass.
Holding replay for the whole pass would stop every table's way back. So the sweep that follows now mends the source in just those columns, once the rows that were already known to differ have been kept.

**A review found that sweep too free.** It overwrote any difference in those columns. PostgreSQL's 100.00, beside a document's 10.00, was replaced with no report, though it may have been the last good copy.
A repair that nobody has asked for now changes nothing on a source that stands by but the zeros of a number, and the rest is drift (`TestLossOfAScaleMendsNothingButZeros`).
The rows that are known to differ were also kept only after the pass, whose writes had by then been replayed over them. They are now kept first.

**Cost.** One scan of the table before the change is followed, at full speed. No other change of schema is followed meanwhile. Change streams see the rewritten documents.

**What is left.** A 5 that a driver writes after the `ALTER`, and behind the scan, reads as `5.00` until the change is followed and as `5` afterwards, which is what PostgreSQL would have stored. That is [the delay of every change](a-change-reaches-a-driver-late.md).
A second pass was tried. With a driver inserting behind both, 232 of 232 rows still changed from `5.00` to `5`. `TestDriverMeetsTheRulesAndDefaultsThatTheSourceHasNow` is expected to fail on the first reading.
The pass used to go by the application's rights, and so passed over a table that it may only append to. It now has Tidemark's.

**Test.** `TestNumberReadsTheSameOnceItsColumnHasNoScale`.
