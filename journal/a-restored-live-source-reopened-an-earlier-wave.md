# A restored live PostgreSQL had an earlier wave's tables open

**Found by** the tester of the ways on (a model).

**How it showed.** In a second wave, the live PostgreSQL went back to before the first wave's cutover. For as long as the halt lasted, it served that wave's tables stale and took writes that went on no record.
The halt's `recopy --accept-loss source` then halted again at once, over no loss.

**Cause.** Only a standby was closed again unasked. And `recopy` noted the earlier wave's bookmark as this one's.

**Fix.** The look at the fences ends the earlier migration again at once. A side that does not know this migration has no bookmark.

**Test.** `TestLiveSourceThatIsRestoredToBeforeAnEarlierWaveHasThatClosedAgain`.

**Cost.** None in a healthy migration. The tables are still open from the server's start until Tidemark reaches it, about 2 s.
