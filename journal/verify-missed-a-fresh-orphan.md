# `verify` missed an orphan that replay had just written

**Found by** the tester of the operator's tools (a model).

**How it showed.** A document with no parent was written during a pause. Just after `resume`, `verify` exited 0, and the rollback then failed over that orphan.

**Cause.** An orphan counts only after 2 s, and once every lane has passed it, since its parent may be on the way. The list left out the younger ones, although `verify` is to cover every earlier commit.

**Fix.** The list first waits until each such orphan counts or is mended. It fails if the lanes do not pass one in 30 s.

**Not chosen.** Listing them at once, which would fail a healthy `verify` whenever a child is a moment ahead of its parent.

**Cost.** One more query for each foreign key in doubt, and about 2 s if there is a fresh orphan.

**Test.** `TestOrphanThatReplayHasJustWrittenIsListed`.
