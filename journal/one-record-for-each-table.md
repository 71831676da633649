# One record says who owns each table

**The problem.** The plan said who serves a table outside the migration in six fields: `Moved`, `MovedUsers`, `Closed`, `Aborted`, `Stayed`, and `Elsewhere`, which was a chain of further plans.
A name could be in several at once, and each reader had its own rule for which counted.

**The choice.** Each such table has one `plan.Owned`, with its definition and identity, its owner, its store, the migration in which it settled, its users, and whether the source has it closed.
`leave` replaces a table's record. `finish` and `abort` give the migration's tables theirs, through `Plan.Ended`, and the next wave takes the records over. The [deposit](the-databases-keep-the-record.md) puts them on both databases.

| Option | Outcome |
|---|---|
| A record for the migration's own tables too | Not built. A switch would then rewrite the plan, of up to 1 MiB, inside its pause. They belong to the state's live side, which is one compare-and-set |
| Store the records at the end, and not at the next start | Not built. It would make a revision, and every gateway would open its side again just after `finish`. `Ended` is a pure function of the stored plan and state |
| Name a store by its place for the witnesses | The plans of v0.3.0 have none. The URL without its login and options is there in every release |
| Convert by a chore of the leader's | A node that read the plan first would have missed every earlier wave. `records` converts as it reads, in one function, and the next revision stores the new form |

The state now always has version 4, since v0.6.0 would read the new plan as one with no earlier waves.

**What is left.** `Past`, `PastRead` and `Partial` in the plan, and `Earlier`, `Left`, `Unlisted`, `SourceLeft`, `TargetLeft` and `Reclosing` in the state. They are about migrations, unfinished cleaning up, or collections that have no table.
The warden still finds a restored side by opening it as each past migration, and not by comparing its fences with these records. The change did not make the code shorter, since the conversion is new.

**Tests.** `TestReleasedPlanGivesEachTableItsOwner`, and the tests of waves, which did not change.
