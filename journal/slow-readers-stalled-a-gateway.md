# Clients that read slowly stalled a gateway's other clients

**Found by** the tester of the built-in engines (a model).

| How it showed | Cause | Fix |
|---|---|---|
| Five clients read replies of 40 MB at 2.4 MB/s. Every other transaction of that gateway hung for 12 to 16 s | Calls take their memory in turn, with no deadline. A large one waited for replies that last as long as their clients read, and all others waited behind it | A large call joins the line only once replies leave room for it, and leaves 32 MiB to the rest. Nobody waits past its 4 s |
| Two clients stopped reading a wide row. Others' committed writes got no answer for 10 s | Only two wide rows could be held as JSON, and a slot was kept while the row was written | A row is turned into JSON and written a piece at a time. The slots are gone |
| The Go client dropped a gateway 3 s into a reply of 11 MB. A payment beside it got `outcome_unknown` | Only whole messages counted as signs of life | Any bytes count |

**Tests.** `TestSlowReadersOfLargeRepliesHoldUpNoSmallTransaction`, `TestStalledReadersOfWideRowsHoldLittleAndKeepNobodyWaiting` and `TestGatewayInMidReplyIsNotTakenForSilent`.
In the first case, on the real programs, the slowest payment now takes 70 ms.

**Cost.** Three replies of the largest size are under way at once, where there were four. One that finds no room in 4 s gets `overloaded`.
