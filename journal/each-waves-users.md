# A second wave's users decided who could use the first wave's tables

**Found by** the tester of the operator's tools (a model).

**How it showed.** If the second wave named other `app_users`, the gateway answered `forbidden` for the first wave's live tables. If it had `fence: gateway`, the gateway allowed everything on them. After a first wave with `fence: gateway`, the second wave's users bounded both.

**Cause.** The gateway judged every table by the latest file.

**Fix.** The plan keeps, for each moved collection, the users of its wave. Those count for that collection alone. A collection that was moved under `fence: gateway` stays unbounded.

**Test.** `TestEachWavesTablesAreServedWithTheRightsOfItsOwnUsers`, `TestAnEarlierWaveKeepsItsRightsUnderAnotherKindOfFence`.

**Cost.** A plan from before this change names no users for its earlier waves, whose tables go on being judged by the latest file.
