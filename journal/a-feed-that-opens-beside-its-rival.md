# A feed that opened beside its rival lost the cut, and two tests that assumed an order

About every second run of the whole suite failed one test, and seldom the same one. We ran the newest tests over and over, on crowded cores.

**The spool's random test failed once in eight runs, and the product was wrong.** A feed that opened read the lanes' cursors, and then the spool. In between, the feed's last owner could replay further and trim the spool past those cursors.
The new feed then took the stored reading for one that does not cover the lanes, and the cut that it gave was lost. The feed now reads the spool first. If the rival appends after that, the new feed's first append fails, and it opens again.
`TestAFeedThatOpensWhileItsRivalTrimsKeepsTheCut` forces the order, and fails without the change.

| Test | What it assumed | What it now waits for |
|---|---|---|
| `TestRollbackKeepsWhatItIsToldToAccept` | That replay would not fold a good write into the batch of a refused one. With that forced, the source kept the earlier version, and `stranded` rightly listed the skipped write too | Each good version on the source |
| `TestNoSwitchCommitsOverALossThatTheScrubHasYetToReport` | That the scrub's report, which starts a sweep, would not come between `ready` and the switch | The report |

**A run beside the hunt is worthless.** One run of the whole suite overlapped the hunt's load, on a host that was slow as well. Packages that had not changed took three to four times as long, and ten upgrade drills failed, most by switches that were given up or a lag that stayed high.
