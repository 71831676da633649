# A gateway write changed fields that it did not name

**Found by** the tester of the gateway (a model).

**How it showed.** An `add` to a balance turned a driver's Decimal128 in a `jsonb` column into a double, which its query no longer found.
After `finish` a driver gave a document a new field. The gateway's `get` and `add` were then `invalid`, and its `put` erased the field.

**Cause.** Every write made the whole document again from its row, which has one spelling of each value and no place for other fields.

**Fix.** The new document is made over the stored one. A value that has not changed keeps its bytes, and a field that was left out stays out. Once a table cannot go back, other fields are passed over by reads and kept by writes, at any depth of the mapping.
That took the place of the code which kept the fields of dropped columns. A `$set` would not have served a collection whose shard key is outside `_id`, where a write may be a delete and an insert.

The same reading counted documents against the room for rows, so 14 MB of boolean arrays were `too_large` on MongoDB alone. It now counts the rows.

**The first fix gave a wrong answer.** A plan that had missed a rename took the renamed field for the application's own, and read its column as null. Refusing every document that has another field and lacks a column's hit ordinary ones. It is now `invalid` only if that field has the column's present or a former name. A column that was renamed twice while the control disks were behind is not seen.

**It also let one request exhaust a gateway.** The tester of the clients' records (a model) sent 1,000 adds to a document with another field of 2 MB. Each kept a copy, and only rows counted against the call's room.
Such fields now count for each write, so that request is `too_large` (`TestRareShapesOfTablesAndDocuments/OtherFieldsTakeRoom`).
So were 1,000 adds beside 70 kB, as a tester (a model) noted. A write beside over 16 kB now sends only the fields that change, and counts a ninth of the others. A table with nested columns, or a shard key outside its key, still sends them all.

**Cost.** After `finish` a `put` reads its document first, which is one more round trip for a group. Not measured.

**Test.** `TestGatewayChangesOnlyWhatItNames`.
