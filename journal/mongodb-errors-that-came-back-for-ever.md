# Two MongoDB errors were retried for ever

**Found by** the trial of public bug reports (a model).

**How it showed.** An update whose description passes 16 MiB stopped the way back from a sharded cluster. With `minSnapshotHistoryWindowInSeconds` at 0, the copy never ended. Both times the status said that it would go on by itself.

**Cause.** Any code that is not known to last is tried again.

**Fix.** The first halts as a log that cannot be read, and `recopy` leads on. The second is named with its setting whenever a snapshot under a minute old is gone, and the work goes on once that is mended.

**Tests.** `TestUpdateTooLargeToDescribeHaltsUntilARecopy` and `TestServerThatKeepsNoSnapshotsIsNamed`.

**Wrong guess.** The server does not give `BSONObjectTooLarge` for the event, but 7182500, from the stage that splits it.

**Left.** An unknown code that keeps coming back is still only named as making no progress. A rule by count or time would also halt a healthy migration through a long outage.

**Cost.** None.
