# A copy that nobody asked for erased the last copy of a row

**Found by** the developers (models), who had it as a known issue.

**How it showed.** PostgreSQL lost a row with nothing in its log, and the table was rewritten before a sweep had found that. After the new copy the row was on neither side, and was not kept.

**Cause.** Only `recopy` [compared the sides first](a-recopy-over-damage-nobody-had-found.md). An unasked copy often follows a truncation or a dropped partition, where the live side rightly lacks rows, and was thought not to know which.

**Fix.** It does know: `Table.Unlogged` changes with a lost or truncated partition and with a gap in the publication, and the log shows a `TRUNCATE`. In every other case the copy first keeps the rows that the live side lacks (`spareUnasked`).

**Cost.** The leader reads the table once more. If the catalog shows a rewrite before the log has shown a truncation beside it, or the truncated partition has no trigger yet, the truncated rows are kept too. Past 512 MiB the job then waits for `recopy --accept-loss`.

**What is left.** After a truncation or a dropped partition, a row that was lost unnoticed cannot be told from the rest, and is not kept.

**Test.** `TestCopyAfterARewriteKeepsARowThatTheLiveSideLostUnnoticed`.
