# Going back to v0.3.0 after a crash lost acknowledged writes

**Found by** the tester of the operator's tools (a model).

**How it showed.** The built-in document store was live, was upgraded, took 100 writes and was killed. v0.3.0 then started on those disks and served all 100 rows with their old values. The changelog did not rule that step out.

**Cause.** Two fixes gave a write new bits in the log, and no format version rose. v0.3.0 takes such a write for one of an unknown kind, and applies nothing. After a clean stop it has no entries to apply, so only a crash showed it.

**Fix.** The log's files are written as version 2, and version 1 is still read. A replica saves its vote before it takes an entry of a new term, and v0.3.0 reads the vote first, so it refuses to start and changes nothing.

**Not chosen.** A new version in each command. v0.3.0 would have joined its group before it met one.

**Test.** `TestLastReleaseRefusesAStoreThatThisProgramHasWritten`.

**Cost.** A format changes: there is no going back to v0.3.0 on the built-in stores, after a clean stop either.
