# A rollback shut a collection ahead of the roles, and the example gave up

**Found by** CI, where the example in `TestTransfersThroughSwitches` ended once on error 121, titled `tidemark: closed`.

**How it showed.** An application that obeys the roles got a validation error in a rollback's pause, where v0.3.0 gives only `Unauthorized`.
With twelve writers on a replica set of three, one rollback in 25 gave it, 59 times within 0.2 s.

**Cause.** The leader's round that mends the shutters saw a live side, read the state again, and then fitted the shutters to the freeze that had just been stored.
So it shut them before the freeze had taken the rights away.

**Wrong guesses.** The first change only had the example retry the error. It keeps that retry, since a command that comes late can still give the error.
The second guess was a write that had slipped past the freeze, which would have been a loss. All connections met the error at once, so their rights were still there.

**Fix.** The round leaves the shutters alone if the state that it would act on is in a switch.

**Test.** `TestClosedCollectionsRefuseWhomTheRolesMiss/ReplicaSet/ButNotAheadOfTheRoles`.

**Cost.** None.
