# Four chance failures on 32 cores

Each was seen once, in runs of the whole suite. Their logs were not at hand, so each cause is from the message and the code.

| Test | Cause | Fix, and its test |
|---|---|---|
| `TestScrubFindsSilentDamageOnTheStandby` | The product's. A finding of the scrub was closed by a chore that runs each second while there is no drift. A cutover that followed the repair sooner left it open. The next drift kept it open, and `repair` then took the live side for the damaged one | A switch with no waiver commits only between equal sides, so it closes the findings in the same step. `TestDamageThatWasRepairedJustBeforeACutoverIsNotTheLiveSides` fails without that |
| `TestWipeHalvesRunsThatTheCacheRollsBack` | The product's, and it cost only a retry of the job. A full cache also rolls back what runs outside a transaction, with the code `TemporarilyUnavailable`. The wipe handled that only for its deletes. Which command met it is not known; the listing of keys is the likeliest | The listing and the whole transaction are repeated on that code. `TestWipeListsAgainWhenTheCacheRollsItsReadBack` forces it on the listing |
| `TestMendedLeaderGivesReplayNoInsertThatWasRefused` | The rig's. Its nodes listened on ports that the kernel chose, from the range of outgoing ones. Any connection could take one while its node restarted | The rig reserves its ports as the others do, outside that range |
| `TestEveryFigureRunsAtATinySize/lag` | The rig's. Its load never rests, it needs a lag of under 1 s for its rollback, and it shared two full cores with other rigs | It has three cores of its own, as the peak has. Its load and limits are the same |

Three older ones are not ended. The upgrade drill that failed in CI was [most likely starved by the host](a-drill-that-got-four-of-its-seven-cores.md). `eachDamage` can still damage a file that a starved node is just removing. Nobody has ruled out that replay got slower on starved cores, when the tiny peak failed 2 runs of 90.
