# Hot keys choked the gateway on MongoDB

**Found by** the tester of the limits (a model).

**How it showed.** Of 1,600 single `add`s a second, 30% of them on ten rows, two gateways refused 41% to 82% once MongoDB was live. The other keys waited 6 to 9 s. With no hot key all were served.

**Cause.** Each gateway ran up to twelve groups at once, and nearly each had a hot row. They aborted each other, and the other rows with them. After half a second a group was taken to wait for a held row and was halved, which made more groups.
[Only transactions with a `get` took turns](payments-starved-over-a-shared-read.md).

**Fix.**

1. A key is hot if, twice in the last 10 to 20 s, two transactions that write have named it at the same time. Its writes, and any write of a key that is under way, go in one call at a time, apart from all others. That replaces the rule for `get`. A group that loses eight times to other groups' locks joins them, which covers what a gateway cannot see: a parent, or a key that is hot only across gateways.
2. Such a call takes its locks before it reads. A lost try is then cheap, and a large group is not always beaten by small ones.
3. A conflict over a lock is told from one over a document. It is waited out for 1.5 s, and never makes a row count as held.
4. After its turn a gateway rests for three quarters of the time that the turn took to come. MongoDB keeps no line, so this stands in for one.
5. The other keys' calls are spaced by how long a call takes, so that about three are under way. On a saturated server twelve from each gateway made every turn take over a second.

**What each gained.** 320 clients made 8,000 adds on a replica set. These are single runs on 8 cores under a load of 50 to 140 from other work, so only the counts mean much. One meeting then made a key hot.

| | Aborted, 2 gateways | Refused | Aborted, 8 gateways | Refused |
|---|---|---|---|---|
| Before | 5,800 | 290 | 6,391 | 2,496 |
| 1 to 3 | 289 | 0 | 2,986 | 411 |
| With 4 | 136 | 0 | 1,806 | 410 |
| With 5 | 128 | 0 | 890 | 0 |

The guess that 4 would end the refusals was wrong. They came from the length of a turn, and not from bad luck.

**Rates on that machine** say little, and do not show the goal of 80%. With 3,000 adds a second offered to two gateways, on 50,000 rows of a replica set, these were served in single runs of 6 to 8 s:

| | Load | No hot key | Hot keys |
|---|---|---|---|
| Before | 30 | 2,977 | 393 |
| Before | 41 | 1,450 | 232 |
| The fix | 39 | 1,955 | 2,263 |
| Without sending a key that is under way to the hot ones, and with groups joining them only after 20 losses | 33 | 1,536 | 2,483 |
| Also with no group joining them, and 5 only below 16 transactions | 47 to 54 | 974 | 688 |

So a starved server fails on a small table even with no hot key, before the fix and after: groups grow until each shares some key with another. Whether the fix brings that on sooner is not known.
Through eight gateways, at 1,600 a second on 100,000 rows, the fix served 1,566 and 1,258, and the other keys' p99 went from 0.8 s to 8 s.

**On 32 cores of their own,** v0.7.0 and the fix took turns, three times each, on 100,000 rows for 8 s. Each cell has the range of the three runs.

| Gateways, MongoDB, adds offered a second | Served with no hot key, either version | With hot keys: v0.7.0 | The fix | The hot keys' p99 with the fix |
|---|---|---|---|---|
| 2, a replica set, 4,800 | 4,789 to 4,792 | 2,241 to 2,430 | 4,774 to 4,777 | 0.10 to 0.16 s |
| 8, two shards, 1,600 | 1,577 to 1,593 | 607 to 682 | 1,457 to 1,547 | 1.3 to 1.6 s |
| 8, two shards, 4,800 | 4,727 to 4,755 | 716 to 897 | 4,368 to 4,477 | 1.9 to 2.3 s |

The fix refused nothing, and v0.7.0 35% to 77%. So the goal of 80% is met at these rates, which are offered and not the most that can be served.

That run's output cut off the other keys' delays, so a second one took them, on two shards. In one of its three rounds the host withheld about ten cores, and both versions then refused half of 4,800 a second with no hot key. The fix's p99 there was 762 ms without hot keys and 827 ms with them through two gateways, and 7.1 and 6.8 s through eight. The other two rounds:

| Gateways, adds a second | The other keys' p99 with no hot key | With hot keys | v0.7.0 with hot keys |
|---|---|---|---|
| 2, 1,600 | 58 and 34 ms | 75 and 73 ms | 1.6 and 4.9 s |
| 8, 4,800 | 266 and 291 ms | 598 and 389 ms | 8.5 and 7.4 s |

That is 1.3 to 2.2 times, so the goal of at most twice was missed in two of the four.

Commit `dd7d814d`, which is kept in the history, has a variant that leaves chance conflicts out of the hot keys' queue. It was no faster on the starved machine, and was not timed on a quiet one.

**Options that were not built.**

- *One owner for each hot key,* to which the other gateways pass its writes. No turns would be needed. But gateways do not know each other, and a second hop is another way to `outcome_unknown`.
- *Hot by frequency.* A client that works on its own account as fast as it can would count, though it meets nobody.
- *A queue for each hot key.* That is a transaction for each key and turn, and a transfer between two has no place.

**Tests.** `TestWritesOfHotKeysAbortFewTransactions` counts aborts through two gateways and eight, and checks that each add was made once. `TestWritesOfAHotKeyShareNoCallWithOthers` and `TestGroupThatMeetsAnotherGatewaysLockTakesNoRowForHeld` have the parts. `realdb hot-keys` has the rates and delays.

**Cost.** A write of a hot key waits for the other gateways' turns. All hot keys share one line, so a row that a driver holds delays the others for up to 1.5 s until it is known, and a stalled gateway's locks for up to 2 s.
