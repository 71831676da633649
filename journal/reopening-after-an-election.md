# The fence stayed shut long after an election

**Found by** an acceptance check (a model), which froze a replica set's primary during a rollback.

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

In the four slow runs the grant now came as soon as MongoDB acknowledged the confirmation. That is still over 5 s. We held that a grant that did not wait would rest on the word of a primary that may have been deposed.

**A replica set's grant now waits for no majority.** The roles and the fence are in one log, and a driver never goes back to an earlier primary. So a plain read after the role is made shows every fence that is before the role in that log, and a closing that comes after it lists and drops it.
A failover that undoes the role undoes the grant. The opening is still reported only once a majority has it. Through a proxy, which may lead to either primary, the read waits as before.
MongoDB also answers the lifting of the write block only after a majority, so the grant waits 2 s for that answer at most.

**A cutover waited twice.** It read the fence, to see that the seal was still there, and that read waits for a majority too. The write that opens the side now checks the seal itself.

**What is left is MongoDB's.** On 8.3.7 with default settings, three members and a load average of 70 to 150:

| The primary is | Run | A new primary after | The first write that a majority has, after |
|---|---|---|---|
| Frozen | No Tidemark, four runs | 20.5 to 20.9 s | 22.5 to 22.8 s, and then one each 2 s until 30 s |
| Frozen in a rollback | A database in no migration | 11.2 s | 19.2 s |
| The same run | The application | 11.2 s | 21.2 s. The fence lifted at 19.2 s |
| Killed | No Tidemark | 11.2 s | 11.3 s |
| Killed as a cutover is decided | The application | Not measured | 12.2 s |

So a pause of 23 s is one failover, and in these runs Tidemark added at most one round of 2 s to it. A cutover could avoid the wait only by going back to PostgreSQL, and a primary that does not answer may have opened already.

**Test.** `TestOpeningOfAReplicaSetWaitsForNoMajority`, for a cutover and for a rollback that is given up. `TestOpeningEndsInTimeWithoutThePrimary`, expected to fail, shows that a decided switch waits for as long as MongoDB has no primary. No test forces a failover between the state's write and its confirmation.

**Cost.** None that was measured.
