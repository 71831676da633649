# `start` cleared the foreign writes

**Found by** the developers, who had written it down as a limit.

**How it showed.** After `abort`, the next `start` removed the record of foreign writes, dismissed or not. It may have been their only copy.

**Fix.** Those that were not dismissed move to the kept rows first. Test: `TestForeignWriteThatWasNotDismissedOutlastsTheNextStart`. It costs nothing else.

**Open at the time**, and [closed since](what-the-record-of-foreign-writes-missed.md). A foreign write that has been overwritten blocks no switch, and `verify` lists it and exits 0. It stays on record, and blocks `finish`.
Having `verify` exit 1 was built, and taken out: `repair` was no longer followed by a clean `verify`, which failed `TestProofFindsEachKindOfDrift` and `TestTooMuchDriftHaltsUntilARecopy`.
No narrower form can do better, since the released manual promises of every foreign write that it "blocks no switch, and does not make `verify` exit 1". `TestForeignWriteThatWasOverwrittenFailsVerify` is expected to fail.
A write in a stretch of log that is lost, or past its first 6 MiB if it takes over 24, is not kept.
