# A second wave with a respelled URL took the first one off the gateway

**Found by** the testers of the operator's tools and of the built-in engines (both models).

**How it showed.** One more option in the second wave's URL, or its nodes in another order, and the gateway no longer served the first wave's tables. No later migration brought them back.

**Cause.** "The same target" was a comparison of the two URLs' text.

**Fix.** If the texts differ, both URLs are asked for the earlier collections: MongoDB gives their UUIDs, and the document store its own list of nodes. If the old URL no longer answers, a store that has those collections is taken for it.
A target that really is another one gets a warning from `check` and `start`.

**The fix lost a write,** as a later tester of the operator's tools (a model) found. The next wave was tried against a copy of MongoDB's files, which has the same UUIDs, and the gateway moved the first wave's traffic there.
The two URLs must now also name the same servers for a collection, by `$collStats`. That needs no further right, and does not depend on a router or on the names by which a client reaches the members.
That caused a bug, which its tester (a model) found: an old URL with `directConnection=true` that led to a secondary named another server, and the first wave went off the gateway.
My first mend knew a replica set by its list of members. The next tester (a model) lost a write through a copy in a container, whose member had the same name.
The servers' own names count again. My second mend had a secondary give no answer, and a third tester (a model) showed that any copy then passed for the store.
A secondary's primary is now asked in its place (`TestEachMemberOfAReplicaSetHasTheSameHoldings`). A failover between the two questions makes the store pass for another, with the warning. A copy is still taken for the store while the old URL does not answer: nothing tells that from a store that has moved.

**Tests.** `TestCopyOfAnEarlierWavesStoreIsNotTakenForIt`, `TestEarlierWaveIsKnownByItsStoreAndKeepsItsNames` and `TestSecondWaveMayListTheTargetsNodesInAnotherOrder`.

**Cost.** `check` waits up to 10 s for an old URL that is silent.
