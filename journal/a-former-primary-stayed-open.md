# A source that was restored to before a failover stayed open

**Found by** the tester of the clients' record (a model).

**How it showed.** With MongoDB live, PostgreSQL was restored from a snapshot that was older than both the cutover and a failover. It acknowledged payments for good, and after `finish` nothing said so.

**Cause.** [The fix for two primaries](two-postgresql-primaries.md) refused every connection to an earlier timeline, also those that would have closed it.

**Fix.** When the leader passes over such a server, it closes the moved tables there through connections of their own. That also covers an old primary that comes back beside the new one. Nothing else uses it until the operator names it.

The first fix said nothing in `history`, and after `finish` closed again what the operator had reopened, as a tester (a model) showed. It now notes each closing, and keeps a sighting of that server's tables.

**Not chosen.** Following that server while the source is closed: the gateway may serve other tables there, and replay would leave the real primary.

**Cost.** One connection every 2 s while a former primary answers.

**Test.** `TestSourceThatIsRestoredToBeforeAFailoverIsClosedAgain`.

## Two of them

From reading, by a model: the closing always went to the first former primary in the URL. `TestEachOfTwoFormerPrimariesIsClosed` then showed the second still open after a minute.
The leader now notes each by its address, closes them side by side, and keeps a sighting for each. One that was reopened on purpose after `finish` is closed once more if its address changes.
