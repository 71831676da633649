# A call that ran out of room kept its locks

**Found by** the developers, when `TestGatewayStaysWithinItsMemory` timed out in two of five full runs.

**How it showed.** On PostgreSQL, 1,000 updates of a row of 11 MiB got `unavailable` again and again, in place of `too_large`.

**Cause,** by reading. The gateway cancels a call whose rows outgrow their room, and tries again with more. The server could go on sending to the dropped connection, with the locks that the next try needs.

**Fix.** The gateway closes the socket at once. Before, 4 of 10 such requests timed out in four runs side by side. Afterwards none of 12 did, in six.

**A wrong guess.** The test was first made to run alone, as if it lacked a core. That was undone.

**Test.** `TestCallThatRunsOutOfRoomHangsUpOnTheServer`, with a statement that outlives the driver's request to cancel it.

**Cost.** None.
