# A dump printed an aborted migration's collection

**Found by** the tester of the built-in engines (a model).

**Cause.** Two collections had the table's name as their alias, and a map's order chose between them.

**Fix.** The running migration's comes first, and then one that is served.

**Test.** `TestAliasFindsTheCollectionThatIsInUse`.

**Cost.** None.
