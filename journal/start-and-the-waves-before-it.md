# `start` forgot earlier waves

**Found by** the tester of the operator's tools (a model).

**How it showed.** A second wave was started with the wrong target, aborted, and started with the right one. The gateways no longer knew the first wave's tables. By the code, the same happened to a `start` whose check overlapped a whole other migration.

**Cause.** Only the latest plan was consulted, and one with another target had dropped the moved tables. `start` also stored a plan without testing that the migration from which it had taken them was still the latest.

**Fix.** A plan with another target keeps what it displaced, and that stands again after its abort. `Started` names the migration that its check saw, and is refused after any other.

**Test.** `TestAnAbortedMigrationToAnotherTargetLeavesTheWavesAsTheyWere`, `TestAStartWhoseCheckMissedAWholeMigrationIsRefused`. The second forces the order of events in the state machine, and not on a cluster.

**Cost.** None.
