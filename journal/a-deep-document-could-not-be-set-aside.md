# A document of the greatest depth could not be set aside

**Found by** a tester's lead (a model).

**Cause.** The record that keeps it adds a level, and MongoDB stores 180.

**Fix.** One of over 170 levels is kept as its bytes, as a very large one is.

**Test.** `TestRareShapesOfTablesAndDocuments/DeepestDocumentIsSetAside`.
