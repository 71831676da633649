# A client's update left a generated column stale

**Found by** a tester (a model).

**How it showed.** On MongoDB a new email kept the old `lower(email)`. PostgreSQL refused a call that gave both.

**Cause.** The models did not mark such a column.

**Fix.** They name its inputs. An update of one must give the column too, on either side, and PostgreSQL is not sent it.

**Test.** `TestEachClientConformsOnEitherSideOfTwoShardsAndTwoRouters`, the story of a generated column.

**Cost.** Such an update is now refused before the cutover too. Nothing checks that the value is the one that PostgreSQL would compute.
