# Limits that were looked at again, and stay

**A replica that restarts waits for both peers.** No safe fix exists. Let A and B have acknowledged an entry that C lacks. B is down, and A comes back with a disk from before that entry.
A and C are a majority, and nothing that they hold differs from a history in which the entry was never written. If they served, it would be lost.
`TestLostDiskCannotOutvoteAnEntry` shows that loss with the wait turned off, and `TestMajorityServesAfterOneOfItRestarts`, expected to fail, shows the wait.

**A rollback is refused for 25 to 35 s after a cutover at the peak.** The proof has [the last second's keys](mongodb-where-each-limit-is.md) to read back, and a switch needs a proof under 10 s old.
Nothing waits on anything else, the application is served, and it ends by itself. Only faster verdicts would shorten it, or a rollback onto rows that have not been checked.
`TestRollbackIsTakenSoonAfterACutoverAtThePeak`, expected to fail, stands in for the load with slow reads, in the simulation.

**An entry of 64 MiB holds up its log for 0.6 to 2 s.** That is the time to copy, send and sync it, and later entries follow it as in any log. Nothing is stuck: `TestLargestEntryReplicates` commits one on three replicas.
