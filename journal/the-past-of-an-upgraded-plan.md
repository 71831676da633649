# A plan of v0.3.0 reads its past from the databases

**The problem.** [A wave that v0.3.0 began](a-wave-of-the-last-release-knows-no-earlier-one.md) named neither the earlier migrations nor the tables that they closed. After a restore of PostgreSQL those tables stayed open, or `recopy` stalled.

**Not chosen.** Refusing such a record at the upgrade. All nodes are stopped for an upgrade, so the refusal would keep the gateways down, and it would break the promise that a migration under way goes on.

**The fix.** The earlier entry held that no record has the earlier migrations' ids. The databases do. PostgreSQL keeps each finished wave's schema under its id, and MongoDB's state lists the migrations that it has left since the last finish, which were aborted.
The leader reads both once, with the moved tables that the source has closed, and stores a new revision of the plan. It first sees that the source still has this migration's fence.

**Test.** `TestRestoredSourceHasTheWavesOfTheLastReleaseClosedAgain` restores to before the waves, into the first, and into an aborted try, and goes on to a rollback. It waits until `history` shows the new revision.

**A source that is restored before the upgrade** shows no past. At first nothing was closed there, since an open table may have been reopened on purpose, or be another database's. That lost writes, where a wrong closing only refuses them.
So if the source has no record of the running migration, and neither side says that this has ended, all the plan's moved tables count as closed. They are closed under an id that stands for the lost ones.
A migration that the backup is within counts as finished if it has the source closed, and as aborted otherwise. Nobody prepares the source until that is stored, because its missing fence is the only evidence.

`TestSourceThatIsRestoredJustBeforeTheUpgradeHasEarlierWavesClosedAgain` has three backups, and showed two wrong guesses. The past was not read while the migration was halted, as such a restore leaves it.
And the query for the source's migration called a function that v0.3.0's format lacks.

**What is left.** A restore that an earlier release has already taken back in, with `recopy`, looks like tables that were reopened.
No store names a migration that was aborted before the last finish, and the built-in engines name none. A restore into one of those still stalls, since it cannot be told from another cluster's migration. `TestSourceThatIsRestoredIntoATryWhichNoRecordNamesIsRecopied` is expected to fail.

**The gateway's locks** were to be made or refused by the same check, for a sharded MongoDB that is live at the upgrade from v0.3.0. That stall stays.
The first write makes them at once anyway, and nothing can make a collection while a config secondary is behind. A refusal would only exchange waiting writes for stopped gateways.
