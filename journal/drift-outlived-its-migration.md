# A new migration was blocked by the last one's count of drift

**Found by** the developers, who repeated the new tests side by side. CI had shown it once before, and we had put that down to the row store's sums, which was wrong.

**How it showed.** A migration of one row began just after an `abort`. `status` and `repair` reported 20,200 mismatched keys, which were the aborted migration's.

**Cause.** The leader dropped its count only if a round of verdicts saw the migration starting over, which here took 2 ms. The next recount comes later the larger the count is.

**Fix.** The job that forgets the drift drops the count too.

**Tests.** `TestDriftThatIsForgottenCountsForNothingBeforeTheNextRound` covers the new call. Without the fix, `TestAcceptingOneTablesLostRowsAcceptsNoOthers` failed two runs of three.

**Cost.** None.
