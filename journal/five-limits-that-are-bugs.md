# Five limits that are bugs

**Found by** a reader of the manual (a model). Each has a test that is expected to fail. No fix was tried, since each needs a new feature.

| What happens | A fix would take | Test |
|---|---|---|
| Once all three control disks are lost, no rollback can be made. Two are [no longer enough](control-disks-of-former-members.md) for that | The plan and its passwords stored in the databases, and a command that adopts them | `TestWayBackOutlivesTheControlDisks` |
| A browser or curl gives the token to whoever listens on a dead node's port | A certificate that the browser trusts, which is what credentials are. No server can protect what a client sends to another | `TestPageGivesItsTokenToNoOtherServerOnADeadNodesPort` |
| A leaked certificate stays good, and the authority can sign for any site | A list of revoked certificates on every node. Name constraints would end the documented way to add a host, which keeps the authority | `TestLeakedCredentialsServeNeitherAfterARenewalNorForAnotherSite` |
| Production's p99 grows by more than `max_slowdown` | A measure of what replay costs. The brake compares work with lulls, and replay runs in both, since it may never be held back. The test is of a model, and does not explain the tripling that was measured on a shared machine | `TestHarmOfReplayCountsTowardsTheLimit` |

The fifth, that drift past `max_mismatches` was not listed, [is fixed](drift-past-the-limit-was-not-listed.md).
