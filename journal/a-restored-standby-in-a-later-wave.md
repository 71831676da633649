# A restored MongoDB stayed open in a later wave, and after `abort`

**Found by** the tester of the operator's tools (a model).

**How it showed.** MongoDB acknowledged the application's writes beside the live PostgreSQL, for as long as nobody acted, after either of two restores:
to before a later wave's `start`, or after an `abort` to when it had been live.

**Cause.** A target with no record of the migration was closed only by the reset, which a later wave's halt prevents. Once a migration had ended, only the source was watched.

**Fix.** Under a halt, the leader prepares such a target again and closes it, if the source's fence bears the record out. It opens no earlier wave that the backup has closed.
After an `abort` it moves a fence that has gone back, and leaves the rest to `accept-loss`, so that `check` still names the restore.

**Tests.** `TestStandbyThatIsRestoredToBeforeALaterWaveIsClosedAgain`, `TestAbortedTargetThatIsRestoredToWhenItWasLiveIsClosedAgain`.

**Cost.** After an `abort` the leader connects to the target every 2 s, until the next `start`.

**Not covered.** Preparing is refused, and the later wave's collections stay open, if one of them has got a document by then, or if the backup has an earlier wave closed.
`TestRestoredStandbyThatHasGotADocumentIsClosedAgain` is expected to fail. Preparing it all the same would have the next copy erase that document.
After an `abort`, a target that was restored while no leader looked stays as it is, like a source after `finish`.
