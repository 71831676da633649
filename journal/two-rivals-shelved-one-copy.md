# `accept-loss` failed when a rival had shelved the same copy

**Found by** one run of the whole suite, in `TestTargetFromATrialRunServesTheTableThatMovedAfterIt`.

**How it showed.** After a restore of MongoDB into an aborted migration, `accept-loss` failed with `CollectionUUIDMismatch`. Nothing was lost.

**Cause.** MongoDB's log has two renames of the collection, 3 ms apart, on two connections. The other was probably the warden's own round. A rename names the collection's UUID so that a late one fails, and so the loser failed too.

**Fix.** The loser reads the catalog and the state again, and goes on from there. If the catalog has not changed, the error stands.
Taking the error for success was not chosen, since a late caller would then go on without seeing that another migration has begun.

**Test.** `TestRivalsShelveOneCopy` starts eight at once. It failed three times of three without the fix, with the same error.
