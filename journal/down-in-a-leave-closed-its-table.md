# `down` in a `leave` left its table closed on both sides

**Found by** the tester of the operator's tools (a model).

**How it showed.** With MongoDB live, `down` in the pause of `leave` exited 0. Neither side served that table until the cluster ran again.

**Cause.** A stopping control node waited only for the switch. The leader opens the table on PostgreSQL after that, and needs a majority to confirm it.

**Fix.** The leader's pulse says that it is releasing tables, from before the switch until they are open, and every stopping node waits for that too.

**Test.** `TestDownInALeaveLeavesItsTableOpenOnASide`.

**Cost.** One more write to etcd for each `leave`. A stop still waits for at most 6 s.
