# `start` cleared the foreign writes

**Found by** the developers, who had written it down as a limit.

**How it showed.** After `abort`, the next `start` removed the record of foreign writes, dismissed or not. It may have been their only copy.

**Fix.** Those that were not dismissed move to the kept rows first. Test: `TestForeignWriteThatWasNotDismissedOutlastsTheNextStart`. It costs nothing else.

**Still open.** A foreign write that has been overwritten blocks no switch, and `verify` lists it and exits 0. It stays on record, and blocks `finish`.
No fix was tried: blocking would hold up a rollback over a write that is on neither side. `TestForeignWriteThatWasOverwrittenFailsVerify` is expected to fail.
A write in a stretch of log that is lost, or past its first 6 MiB if it takes over 24, is not kept.
