# An emptied standby row store had no way on

**Found by** the tester of the built-in engines (a model).

**How it showed.** `recopy` said to create the table again, the gateway refused that until the loss was accepted, and `accept-loss` said to run `recopy`.

**Cause.** Only a gateway could create a table, and it rightly refuses a store with a new identity.

**Fix.** `recopy` creates the plan's tables in a standby row store that has lost data.

**Test.** `TestRecopyMendsAStandbyRowStoreThatHasLostItsDisks`.

**Cost.** None.
