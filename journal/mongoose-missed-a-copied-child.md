# Mongoose's `deleteOne` missed a copied child

**Found by** a tester (a model).

**How it showed.** With Mongoose's default schema for children, and `ignore_fields: [_id]`, `line.deleteOne()` and `invoice.save()` were acknowledged and removed nothing.

**Cause.** A copied child had no `_id`. Mongoose made one up as it read, and pulled by that.

**Fix.** Where a child may have an `_id`, Tidemark gives a new ObjectId to each one that it writes. This had been turned down because replay would have to keep the value. It need not: replay writes only while no application reads, and the gateway already keeps a stored child's ignored fields.

**Not chosen.** The child's own key as `_id` is no ObjectId, which the default schema expects. A hash of the key would give two children one `_id` once a driver had changed a key and the old one was used again.

**What is left.** A mapping that does not ignore `_id` stores none, so its children need `{_id: false}`. Its first insert of a child through the default schema is refused.

**Cost.** 17 bytes for each such child.

**Tests.** `TestEachChildThatMayHaveAnIDGetsItsOwn` and `TestWriteOfAnEmbeddedRowChangesNothingBesideIt`.
