# A reader that had lost its tables still saw their keys

**Found by** a reading of the fixes to grants (by a model).

**How it showed.** A reader lost its role after a cutover, and with it the tables. It could still read the keys in `_tidemark.doubts`.

**Cause.** Rights to the state were worked out only when the fence moved or was rehearsed.

**Fix.** Each look at a closed side whose catalogs have changed works them out too.

**Cost.** Two queries in such a look.

**Test.** `TestReaderThatLosesItsRoleLosesTheKeysToo`.
