# A client stored 1970 for `DEFAULT 'infinity'`

**Found by** a tester (a model).

**How it showed.** Node.js stored 1970, Python could not insert, and all three dropped a constant's microseconds.

**Cause.** Neither language's dates hold an infinity, and the models' constant had no companion.

**Fix.** The constant has every field that the mapping would write. Python reads it with `DatetimeMS`, and Node.js with a `Date` whose `getTime` gives the far value. All three also take `"infinity"` as a value.

**Test.** `TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters`, the story of defaults.

**Cost.** The models' format is now 2.
