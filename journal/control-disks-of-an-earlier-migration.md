# Control disks from an earlier migration

**Suspected by** a tester of the operator's tools (a model).

**What was tried.** The control nodes' disks were kept during one migration. It was aborted, and a second was cut over, and in two runs finished. The disks were then put back, and the halt's `recopy --accept-loss source`, or `abort`, was run.

**Nothing is lost.** Neither database knows the first migration, so each refuses its work. MongoDB kept a write made after the cutover, and went on serving, in all four runs.

**Still open.** The record cannot read another migration's fence. So it halts as if the source had lost data, and `status`, the route and `abort` say that the source is live, which refuses the application.
`TestRecordOfAnEarlierMigrationNamesTheSideThatIsLive` is expected to fail. No fix was tried. It needs a side to tell its fence whatever the migration.
