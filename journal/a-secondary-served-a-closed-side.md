# A secondary that was behind served a closed side

This bug is fixed for the members that Tidemark can reach. **Found by** the developers (models), who had put it down to MongoDB.

**How it showed.** A secondary was locked for a backup during a rollback. It went on serving the application's reads, of rows that PostgreSQL had since changed.

**Cause.** A member judges rights by its own copy of the roles, and the fence waited only for a majority.

**Fix.** Tidemark asks each member that drivers can find how far it has got, which needs no login. A rollback is refused while one stays behind for 5 s. In the pause it waits until each has the closed roles, or is given up.
[We had shied from this](writers-whom-roles-do-not-stop.md) because it also meets an application that reads only the primary. The refusal names the member, and one that is hidden, delayed or down does not count.

**Cost.** No rollback, and no `leave` with MongoDB live, during such a backup of a member that is not hidden. One connection to each secondary in the pause, and 0.3 s if one is silent.

**What is left.** A member that is silent in the rollback, and is behind when it comes back, serves reads until it has caught up. So does a hidden one to whoever connects to it by name.
Nothing but its own log can change its roles, and waiting for it [was itself a bug](dead-secondary-blocks-rollback.md).

**Tests.** `TestSecondaryThatIsBehindRefusesReadsOfAClosedSide`. `TestSecondaryThatWasSilentInARollbackRefusesReads` is expected to fail.

**A second attempt.** We hid a locked member with `replSetReconfig` just before a rollback, as Tidemark might do with a silent one. It still served a client that was connected to it directly.

**A member that is 3 s behind.** The look before a rollback allows 5 s, and the pause 2.5 s. With a member locked for 3 s at a time, four of four rollbacks paused writes and were given up, each naming the member. Hiding it let the next one through.
We had kept the longer look for a member that is just catching up. But a refusal costs the operator one more command, and an attempt costs the application a pause. So both now allow 2 s, and whatever `--max-pause` adds, which had not reached this wait before. Config servers keep their 5 s behind the write block, where the pause does not wait for them. The test is `TestSecondaryThatIsSlowerThanAPauseRefusesARollbackBeforeIt`.
