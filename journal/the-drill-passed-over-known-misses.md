# The drill passed over known misses

**Found by** the review of the tests (a model).

**How it showed.** The short drill logged "KNOWN MISS" and passed when payments had waited for the config servers in a switch, or behind any prepared transaction. A twin's wait also excused its whole length, however little of it fell within the payment's.

**Cause.** Those faults met each miss by chance, so without the excuse the test would have failed now and then.

**Fix, in part.** A second run forces the config servers' miss in a cutover. Every answer must be right, and the limits on waiting are expected to fail.
A prepared transaction of the migration's own now excuses nothing. The program counts only the part of the twin's wait that a payment shares.

**Removing the excuse was built and undone.** The short run held the config servers' faults until a switch had ended, and an application's prepared transaction counted for as long as it lasted, [as with no Tidemark](a-gateway-write-spans-two-shards.md).
Its first run failed, on a wait of 21 s under a frozen config primary, which is [MongoDB's own](mongodb-one-step-needs-the-config-servers.md#what-is-left). The excuse was then widened to that fault.
The tester of the change (a model) judged all three to be easings of a fault test. So the run has its faults, timing and limits back, and its "KNOWN MISS" with them.

**Tests.** `TestShortRunOnPostgresAndShardedMongoDB`, `TestSwitchThatLosesTheConfigPrimaryKeepsPaymentsGoing`, `TestEachCheckFailsOnADoctoredHistory`.

**Left.** A gateway's transaction counts as the application's, although it may hold the rows of several calls. No limit applies while every connection of Tidemark's is silent at once, which is more than the loss of one node.

**Cost.** One more run of under two minutes, beside the others.

## The excuse is gone

The short run now passes only if the program does. The lenient mode had three excuses, and each ended differently.

| Excuse | Now |
|---|---|
| The twin's whole wait, however little of it the payment shared | Gone |
| An application's prepared transaction, beyond 20 s | Part of the check, for the time that it was seen prepared. The 20 s stood for what MongoDB takes alone, and [a plain driver showed 59 s](a-gateway-write-spans-two-shards.md) of a 60 s freeze. The program is easier by that, and the test is not |
| A router that lacked the config servers in a switch | Gone from the short run, which no longer aims at the change of roles |

A fault that hits a known miss in 3 of 39 tries cannot stay in a test that must pass. So `-spare-roles` holds back the loss of the config primary until a rollback is decided, or a cutover has ended and payments flow. The seed, the draws, the other faults and the limits are as they were.
That alone is the easing that was undone above, for nothing would then limit the wait under that fault at any other moment of a rollback. The forced test has that fault at a random moment, and used to accept any wait.
It now fails on every wait that is over 5 s longer than a router was seen to lack the config servers, or the twin waited. So the old short run's demand has moved there.

That left out a config primary that is killed, or frozen in a cutover before its decision, which the short run drew by chance. So [the review](the-tests-that-changed-with-the-fixes.md) brought the old run back beside it, as `TestShortRunThatLosesTheConfigPrimaryAtAnyMoment`.
