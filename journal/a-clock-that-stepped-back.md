# A clock that stepped back stopped the search for silent damage

**Found by** the tester of the core (a model).

**How it showed.** The leader's clock stepped back an hour. No sweep started for that hour, and `status` gave the last one's age as 0.

**Cause.** A sweep's start is saved as wall time, and the next was due only once that lay far enough in the past.

**Fix.** A start that lies ahead has an unknown age, so the next sweep is due at once.

**Test.** `TestSweepThatSeemsToLieAheadIsDueAgain`.

**Cost.** One early sweep after such a step.
