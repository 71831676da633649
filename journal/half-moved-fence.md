# After a restore, a fence that was stored but not yet enforced stayed so

**Found by** the tester of the operator's tools (a model).

**How it showed.** MongoDB was restored to a backup with an older fence, and the leader was killed just after it had stored the right one. A standby then went on taking the application's writes beside PostgreSQL.
A live side went on refusing them, even after a second `recopy --accept-loss target`. `status` was ready throughout. Any error while the roles changed did the same.

**Cause.** `MoveFence` stores the fence and then makes it hold. The reset and the check of the fences called it only while the stored fence was not the wanted one. A switch has no such gap, since its record stays until the call has returned.

**Fix.** A side says whether a call was cut off (`side.Gradual`), and the reset then makes it again. MongoDB's state had the facts already, in `access` and `granted`.
The check of the fences also finishes the closing of a standby, since no reset runs while the live side is down. It finishes no opening: a backup from the middle of a cutover lacks writes, and only the operator may accept that.

**Tried first.** Finishing the closing in `KeepFence`. The test with the source down failed, since a new leader runs the keepers only once both sides have opened.

**Not chosen.** Calling `MoveFence` in every reset. On a healthy PostgreSQL standby that ends sessions, the owner's too.

**Tests.** `TestClosingOfARestoredTargetIsFinishedByTheNextLeader`, with the source up and down, and `TestOpeningOfARestoredLiveTargetIsFinishedByTheNextLeader`.

**PostgreSQL** stores a fence and changes the rights in one commit, and then ends the transactions that were open. If the closing of a restored one was cut off between the two, such a transaction could still commit.
So it first stores the step before, ends them, and only then stores the standby's fence. A call that is cut off leaves a fence that is behind, and is made again. That needs no report through `side.Gradual`, and no new state.
`TestClosingOfARestoredSourceEndsItsTransactionsThoughTheLeaderChanges` and `TestClosingThatIsCutOffShowsAsUnfinished` cover it. The second fails with that order taken out.

**Cost.** One more read of the state in each reset, and of the standby's every 2 s while a reset or a halt is on record.
