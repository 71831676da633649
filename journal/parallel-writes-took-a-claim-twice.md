# Two writes at once failed on MongoDB, or took one claim twice

**Found by** a tester (a model).

**How it showed.** In Node.js, `Promise.all` of two inserts worked on PostgreSQL. On MongoDB it gave error 117, or with `once` stored a claimed value twice.

**Cause.** A session takes one command at a time, and a claim counts only once its row is there.

**Fix.** In all three clients the inserts and updates of a try take turns.

**Test.** `TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters`, the story of a claim, which is parallel only in Node.js.

**Cost.** None.
