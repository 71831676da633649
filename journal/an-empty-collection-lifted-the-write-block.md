# An empty collection lifted the write block

**Found by** the tester of the operator's tools (a model).

**How it showed.** A table left or was dropped, and its empty collection stayed. After the next rollback the closed MongoDB acknowledged a new user's deletes, and no risk had been named.

**Cause.** Two functions asked whether the database has somebody else's collections. The one for the risks passed over such an empty one, and the one for the write block did not.

**Fix.** Both use one list. It costs a read of each such collection, and none of any other.

**Test.** `TestTableThatLeavesALiveSourceKeepsItsRowsItsGatewayAndTheWriteBlock`.
