# A closed PostgreSQL that went back in time served beside the live side

**Found by** the tester of the operator's tools, and by the tester of PostgreSQL for a promoted standby (both models).

**How it showed.** After a cutover, PostgreSQL was put back to a backup, or a standby 0.4 s behind was promoted. It had the old, open fence. The migration halted and left it so:
it served stale reads and acknowledged writes, which `recopy` then erased. After a rollback the promoted server had a closed fence, neither side served, and `status` said that the source did.

**Cause.** The fences were compared with the record only to halt, and not at all once halted. One call to both sides also let a dead side hide the other.

**Fix.** Each side's fences are inspected by themselves, halted or paused too. A standby that is behind is closed as soon as the halt is on record; the order matters, since closing wipes out the evidence.
A source with no state at all is prepared and closed, but only if the target's fence bears the record out. A loss on the live side now also replaces a milder halt.

A live side whose fence is behind is *not* opened. It lacks writes that the other side acknowledged, so opening it would trade a refusal for stale reads. `status` names it under `Not served`, and `recopy` opens it.

The first version left a target to its reset, and looked only while both sides were open. The tester of this fix (a model) showed that with the live side down, the restored one then stayed open. It is now closed as soon as its reset is queued, and each side is opened by itself if need be.

**Tests.** `TestRestoredSourceIsClosedAgainWhileTheTargetIsDown`, `TestRestoredTargetIsClosedAgainWhileTheSourceIsDown`, `TestClosedSourceThatIsRestoredIsClosedAgain` and `TestLiveSourceThatIsRestoredToBeforeItsRollbackSaysThatItIsClosed`.

**What no fix can do.** A restored server is open from when it starts until Tidemark reaches it, about 2 s.

**Cost.** None in a healthy migration.
