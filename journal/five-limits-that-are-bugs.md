# Five limits that are bugs

**Found by** a reader of the manual (a model). Each has a test that is expected to fail. No fix was tried, since each needs a new feature.

| What happens | A fix would take | Test |
|---|---|---|
| Once all three control disks are lost, no rollback can be made. Two are [no longer enough](control-disks-of-former-members.md) for that | The plan and its passwords stored in the databases, and a command that adopts them | `TestWayBackOutlivesTheControlDisks` |
| Production's p99 grows by more than `max_slowdown` | A measure of what replay costs. The brake compares work with lulls, and replay runs in both, since it may never be held back. The test is of a model, and does not explain the tripling that was measured on a shared machine | `TestHarmOfReplayCountsTowardsTheLimit` |

The fifth, that drift past `max_mismatches` was not listed, [is fixed](drift-past-the-limit-was-not-listed.md).
[The page's token](the-page-gave-away-the-token.md) and [leaked certificates](leaked-certificates-stayed-good.md) have entries of their own.
