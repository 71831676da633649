# Replay passed over a delete that PostgreSQL refused

**Found by** a reading of the code (by a model).

**How it showed.** A trigger that forbids deletes was enabled for replicas after a cutover. The batch committed, the cursor moved, and the row stayed with nothing on record. Where a row is replaced by a delete and an insert, the insert was blamed for a duplicate key instead.

**Cause.** The search for a batch's bad rows took every refused delete for one of a key that the table cannot hold, which is rightly absent.

**Fix.** It asks the server to read that key by itself. If the server can, the row is named as refused.

**Test.** `TestDeleteThatIsRefusedIsNamed`.

**Cost.** One statement for each refused delete.
