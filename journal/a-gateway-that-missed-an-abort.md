# A gateway that missed an abort wrote by the old mapping

**Found by** the tester of the built-in engines (a model). A gateway was cut off from the control nodes through an `abort` and a new migration's cutover. Its insert was acknowledged, no other gateway could read the row, and it blocked the rollback.

**Cause.** A document shard admitted any migration that had ended there, and then judged the call by the new migration's fence.

**Fix.** A call in the name of a migration that left the shard closed is refused for every declared collection, also once a later migration has finished.

**Test.** `TestConformance`'s `MigrationStartsAfreshAfterAnAbort`, for every target.

**Cost.** Such a gateway does not serve an earlier wave's tables either, until it has heard of the abort.
