# A callback that tried again overflowed the stack

**Found by** the tester of the clients (a model).

**How it showed.** An application resubmitted a retryable failure from its callback, as the manual allows. Its only gateway restarted, and the application died of a stack overflow.

**Cause.** With no gateway connected, `Submit` ran the callback itself. The first such callback ran in the goroutine that would have reconnected.

**Fix.** That refusal is delivered from a new goroutine.

**Test.** `TestCallbackThatSubmitsAgainDoesNotRunWithinSubmit`.

**Cost.** A goroutine for each transaction that cannot be sent.
