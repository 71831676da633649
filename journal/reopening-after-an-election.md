# The fence stayed shut long after an election

This bug is smaller, and still open. **Found by** an acceptance check (a model), which froze a replica set's primary during a rollback.

**How it showed.** The rollback was given up, and MongoDB refused the application for up to 12 s after it had a new primary.

**Causes,** from the new primary's log of slow commands:

- Its first wait for a majority took 6 to 8 s, and each later one 2 s. The opening waited three times before its grant: for the state, for its roles, and to confirm the fence.
- Each control node began another opening every second of the election. Dozens then made their own roles, one at a time.

**Fix.** The state and the roles are written to the primary alone, and the confirmation, which the grant must follow anyway, waits for a majority to have all three. An opening that a failover has undone is an error to retry, and no refusal. Openings are repeated each second only behind a router.

| At a load average of 130 to 380 | The fence refused, after the election |
|---|---|
| Before | 12 s, 8 s, and once under 5 s |
| One wait alone | 7 to 15 s in six runs, and under 5 s in three |
| Both changes | 7.9, 7.9, 7.4, 6.0 and 2.0 s |

In the four slow runs the grant now came as soon as MongoDB acknowledged the confirmation. That is still over 5 s. A grant that did not wait would rest on the word of a primary that may have been deposed.

**Test.** `TestOpeningWaitsForAMajorityOnlyBeforeItsGrant`. `TestOpeningEndsInTimeWithoutThePrimary`, expected to fail, shows that a decided switch waits for as long as MongoDB has no primary. No test forces a failover between the state's write and its confirmation.

**Cost.** None that was measured.
