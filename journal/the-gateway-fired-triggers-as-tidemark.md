# The gateway fired triggers as Tidemark's user

**Found by** a reading of the manual and the journal (by a model), and then shown on a real server.

**How it showed.** A trigger that a gateway's insert fired ran as Tidemark's user, with the rights of every table's owner.

**Cause.** Where that user cannot take the application's role, the gateway stays itself if the catalog shows that the application could do the same. That proof left out triggers, and the manual's list of privileges left out the grant.

**Fix.** Such a write is `forbidden` if it could fire a trigger that runs as its caller, also on a partition or through a cascade. The error and `check` give the `GRANT`.

**Cost.** A setup without the grant needs it now for such tables. The look at the catalog runs only there.

**Test.** `TestGatewayFiresNoTriggerAsTidemarksUser`.

The tester of this fix (a model) found that it refused writes for triggers on other events, and that only `check` warned. It now goes by the event, and `status` warns too: `TestGatewayWithoutTheRoleTakesWritesThatFireNoTrigger`.
