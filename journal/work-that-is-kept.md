# Work that is kept in the history

These commits are ancestors of the main line, but their changes are not in the product. A merge brings nothing, so cherry-pick them. Most have a journal entry of their own.

| Commit | Has | Its gain by itself |
|---|---|---|
| 8fb445ee | [A sweep that trails the copy](the-sweep-trails-the-copy.md) | None on one machine, and at the peak it took from replay |
| c17e9284 | The first form of [a sweep that reads on](the-sweep-waited-for-replay.md) | 9.8 to 10.3 s, against 10.3 to 12.5 |
| 29ff9fb5 | [A lane that goes on before the majority](a-lane-goes-on-before-the-majority.md) | None on one machine |
| 721313c3 | Timers of the row store's reader that may be a millisecond late | None |
| 7b2d02e1 | A gate inside the users' own role on MongoDB | It ends three leaks for those who hold such a role, at a cost that grows with the tables |
| 56d16ec2 | A prototype of [a second login for rows](a-second-login-for-rows.md) | |

These are tools, and are not fit for the product.

| Commit | Has |
|---|---|
| ad18cd4b | Amplifiers of races in the connectors' tests |
| 74efafca, dcf93bb2, 3274c00c | Drills that aim their faults at the steps of a copy, and bugs that can be planted to test them |
| a0317567, 1aec81f7, a82548da | Switches that turn each change to replay off, and a drill over 115 tables |
| f5fbe24a | Switches and scripts that time the row store's reader |
| 5c5a2af6 | The builds with which [the primary's p99](what-slows-the-primary.md) was timed |
| c3b6cd40 | The harness that timed [the sweep's digests](a-sweep-of-digests.md) |
| 4ffe0402 | A backlog over many tables, which timed [the size of a batch](the-size-of-a-batch.md) |
| cf072e35, 8a39b761 | The builds that traced [the peak's slow run](the-slow-run-of-the-peak.md) |
