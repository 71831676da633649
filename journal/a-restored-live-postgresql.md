# A restored live PostgreSQL went unnoticed

**Found by** the tester of the operator's tools (a model).

**How it showed.** PostgreSQL's files were put back while replay was paused. Once the new log had passed the cursors, replay went on in the middle of another history, and the cutover lacked up to 48 rows that were acknowledged after the restore.

**Cause.** A position was taken as proof of a history. The slot comes back with the files, and the timeline stays the same.

**Fix.** Package `bookmark`. Before replay is given a batch, the live side stores how far that batch goes, in the sequence `_tidemark.bookmark`. So no cursor is past the bookmark unless the side has gone back, and the application's writes cannot grow it again.
A reader checks that when it opens. The leader does so every 2 s, also while paused, and before a switch and `finish`. The halt is that of a live side which has lost data.
A promoted standby may lack the bookmark's last move and nothing else, so after a promotion the place where the timeline forked decides.

**Test.** `TestRestoredLivePostgresHalts`, whose backup lacks one write. It also crashes the server, which must not halt.

**Not chosen.** A bookmark that is written ahead, or only now and then: a backup from between two moves would hide a write. The slot's confirmed position: it goes back after a plain crash too.

**Cost.** One small commit on the live side for each batch of the log, before replay gets it, and one more in a switch's pause. An idle side gets up to ten a second, since each move is itself in the log.

**A gap that a tester found.** A side with no bookmark was taken for one that an earlier release had begun, so a backup from before the upgrade passed. Now each batch under a bookmark sets a bit in its cursor, and such a cursor needs one.
`TestBackupFromBeforeTheFirstBookmarkHalts` shows it.
