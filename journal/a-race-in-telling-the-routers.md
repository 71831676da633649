# Telling the routers of an opening had a data race

**Found by** a developer (a model), with Go's race detector. No harm was seen.

**Cause.** `Set.Reopen` assigned to its `ctx` while the goroutines that it had started were reading it. A torn read could have crashed the node in a switch.

**Fix.** The wait has a context of its own. It costs nothing.

**Test.** `TestShardedUpdates` under `-race`.
