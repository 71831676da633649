# Control disks from an earlier migration

**Suspected by** a tester of the operator's tools (a model).

**What was tried.** The control nodes' disks were kept during one migration. It was aborted, and a second was cut over, and in two runs finished. The disks were then put back, and the halt's `recopy --accept-loss source`, or `abort`, was run.

**Nothing is lost.** Neither database knows the first migration, so each refuses its work. MongoDB kept a write made after the cutover, and went on serving, in all four runs.

**How it showed.** The record could not read another migration's fence. So it halted as if the source had lost data, and `status`, the route and `abort` said that the source was live, which refused the application.

**Fix.** Each database tells which migration it was last in, and PostgreSQL whether the plan's tables are closed. If neither knows the record's migration, one names another that the record has never heard of, and the other side is live,
the record takes that side and halts as [one that is behind](a-record-behind-the-fences.md). `finish` or `abort` then changes only the record, and the gateways serve the live side again.

**Tests.** `TestRecordOfAnEarlierMigrationNamesTheSideThatIsLive`, `TestRecordOfAnEarlierMigrationThatWasRolledBackNamesTheSource`.

**Cost.** None.

**What is left.** A later migration that was still running stays on the databases, and only the latest disks can end it. The built-in engines do not tell their migration, and were not tried.
The first test has that as an expected failure. Ending it unasked was not chosen, since it may as well be another cluster's running migration.
