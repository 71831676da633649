# A restored MongoDB undid a change that v0.3.0 had followed

**Found by** the tester of the operator's tools (a model).

**How it showed.** v0.3.0 followed a conversion, or renames that swapped two columns, and cut over. After the upgrade MongoDB was restored to before that change, and `recopy --accept-loss target` exited 0. Rows that nobody had written had other values on both sides.

**Cause.** v0.3.0 kept [no record of such changes](a-restored-target-from-before-a-conversion.md), and an empty record was taken for none.

**Fix.** A state of v0.3.0 whose plan has been revised gets one entry that stands for them all. It is dated like any other, at the latest by the next switch.
A target that is restored to before that date is closed, and `recopy` refuses until `--as-stored`.

**Tests.** `TestRestoreToBeforeAConversionThatTheLastReleaseFollowedIsRefused`, and `TestRestoreToAfterTheChangesThatTheLastReleaseFollowedIsTaken`.

**Cost.** The revision may have been harmless, such as a new index. If MongoDB was live at the upgrade, any loss on it closes it and needs `--as-stored`, until the next rollback. The operator renames fields by hand.
