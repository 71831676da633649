# After a restore of the control nodes, `recopy` never ended

**Found by** the tester of the operator's tools (a model).

**How it showed.** The control nodes' disks went back to a backup that lacked only two runs of `recopy`. The next one exited 0, and replay said for ever that another owner had moved its lane.

**Cause.** The cursors had a later generation than the record, and only fences and revisions of the plan were compared with it.

**Fix.** A reset that meets such a cursor halts the migration as [a record that is behind](a-record-behind-the-fences.md), whose ways on are the latest disks, or `abort` or `finish`. Raising the generation would not do, since the gates hold later job numbers too.

**Test.** `TestRecordThatHasMissedRecopiesHalts`.

**Cost.** None.
