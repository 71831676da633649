# A second wave with a respelled URL took the first one off the gateway

**Found by** the testers of the operator's tools and of the built-in engines (both models).

**How it showed.** One more option in the second wave's URL, or its nodes in another order, and the gateway no longer served the first wave's tables. No later migration brought them back.

**Cause.** "The same target" was a comparison of the two URLs' text.

**Fix.** If the texts differ, both URLs are asked for the earlier collections: MongoDB gives their UUIDs, and the document store its own list of nodes. If the old URL no longer answers, a store that has those collections is taken for it.
A target that really is another one gets a warning from `check` and `start`.

**Tests.** `TestEarlierWaveIsKnownByItsStoreAndKeepsItsNames` and `TestSecondWaveMayListTheTargetsNodesInAnotherOrder`.

**Cost.** `check` waits up to 10 s for an old URL that is silent.
