# A client turned a forbidden null into the column's default

**Found by** a tester (a model).

**How it showed.** Under `omit_nulls`, PostgreSQL refused a null state, and MongoDB stored `approved`.

**Cause.** The clients left out every null, where the mapping leaves out only those that a missing field stands for.

**Fix.** The models say for each column whether it takes a null, and whether that is left out. A forbidden one is refused before either side sees it.

**Test.** `TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters`, the story of a null.

**Cost.** A trigger can no longer replace such a null. The models' format is now 2.
