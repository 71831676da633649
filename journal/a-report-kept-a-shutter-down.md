# A report kept a live collection shut

This bug is fixed where Tidemark's user has `killAnySession`. **Found by** the tester of [the shutters](writers-whom-roles-do-not-stop.md) (a model).

**How it showed.** Under `fence: gateway`, a transaction read a collection within a rollback that was then given up. The collection refused all writes until that transaction ended.

**Cause.** Removing the validator waits for the transaction, and that fence ended nobody's, whatever its rights.

**Fix.** The opening kills the transactions that were open when it began, the youngest first and one each 0.4 s, for as long as it waits. Shutting only after the decision was not chosen, since plain drivers would lose inserts in every rollback.

**Cost.** A long transaction elsewhere on the cluster is killed too, if it is younger than the one in the way.

**Tests.** `TestOpeningUnderTheGatewayAsFenceEndsOnlyTheReportInItsWay`. `TestReportUnderTheGatewayAsFenceKeepsNoShutterDown` lacks the privilege, and is expected to fail.
