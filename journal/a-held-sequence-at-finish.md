# A sequence that was held at `finish` repeated a number, or stopped all

**Found by** reading, for the repeated number, and by the tester of the clients (a model), for the stop.

**How it showed.** A sequence that an open transaction had drawn from was closed without its lock, so a `nextval` between the read and the `setval` went unseen. An open `ALTER SEQUENCE` could not be passed that way, and then no gateway gave a number of any sequence, for 45 s and counting.

**Cause.** The gateways let go of the source as soon as the migration began to end, and all counters took over in one step. So any wait stopped every insert, and the closing had been made not to wait.

**Fix.** Each sequence is closed under its lock, in one transaction, and then gets its counter. One that is held is tried again, and the rest go ahead. A gateway reserves from the source for as long as a sequence is open. If it finds one closed, it makes the counter from the comment itself, so there is no gap even if the leader is lost in between.

To end the holder's session was considered. Nothing but `finish` waits for it now, and it may be a transaction of a table that stays.

**Tests.** `TestSequenceIsClosedOnlyUnderItsLock`, `TestAHeldSequenceIsDrawnFromUntilItIsClosed` and `TestHeldSequenceStopsNoNumbersAndAnIdleOneWaitsForTheLastWave`.

**Cost.** `finish` waits for the holder, and the slot stays meanwhile. Each try holds up that sequence's other users for up to 0.3 s. Each sequence takes a commit on both sides and on the control nodes, four at a time, where a hundred shared one.
