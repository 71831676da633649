# A restored source stayed open without its target, or under a new leader

**Found by** the review of the manual (a model), which admitted both.

**How it showed.** PostgreSQL was restored to before `start` while MongoDB was down, or after `finish` while no leader ran. It then took writes to moved tables until MongoDB was back, or for good.

**Cause.** A source with no fence may also be one whose migration has ended under a record that was lost, so the target had to bear the record out. And what told a restore from a reopening after `finish` was kept only in one leader's memory.
A restore that no leader had watched was left open on purpose, in case it was meant.

**Fix.** From the cutover on, the control record keeps which transaction last changed each closed table's row in `pg_class`. Only a restore gives that row an older one, so any leader can tell, with no target.

**Cost.** One query and one read of etcd every 2 s while the target is live. Whoever restores the source in order to use it must reopen it once Tidemark has closed it.

**What is left.** A restored server holds nothing of the cutover, so nothing can close it before Tidemark has reached it. One that was reopened by hand stays open while the target is down, since that is what it was reopened for.

**Test.** `TestSourceThatIsRestoredWhileNoLeaderRunsIsClosedWithoutTheTarget`, in place of one that required the source to stay open.

**The same mistake on the target.** An aborted copy that was restored to when it was live, or a finished one from before a move of fields, also stayed open if no leader had watched. Any leader now closes it. `TestTargetThatIsRestoredToAnEarlierTrialRunIsClosedAgain` restores it under no leader.
