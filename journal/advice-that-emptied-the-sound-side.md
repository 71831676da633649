# The only advice after a loss on the target emptied the sound source

**Found by** a tester of the operator's tools (a model).

**How it showed.** A live MongoDB came back empty. `status` and the refused `rollback` named only `recopy --accept-loss target`, which makes PostgreSQL as empty. `rollback --without-target` kept every row, and was not named.

**Cause.** The halt had one text for either side, from before that rollback existed.

**Fix.** For the target it names the rollback first. It costs nothing.

**Test.** `TestLossOnALiveTargetFirstNamesTheWayThatKeepsTheSource`.
