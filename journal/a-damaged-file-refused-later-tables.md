# A damaged file made a node refuse later tables

**Found by** a tester of the core (a model).

**How it showed.** A bit flipped in the last block of a lone storage node's rows. After `repair`, a rollback and `abort`, a new table refused every insert, and no command ended that.

**Cause.** The lost range had no upper end, so it covered tables that did not exist yet.

**Fix.** The node asks the primary which tables exist, and records no loss beyond them.

**Test.** `TestLostFileCostsALaterTableNothing`.

**Cost.** A lone node replaces its files only while the primary is up. It could serve nothing without it.
