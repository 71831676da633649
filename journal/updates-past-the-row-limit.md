# Two updates grew a row past the limit

**Found by** the testers of the built-in engines and of PostgreSQL (both models).

**How it showed.** Two updates of 7 MiB each were acknowledged, and the row then blocked the switch.

**Cause.** The gateway measured the request. Only the row store measured the result.

**Fix.** `Op.Apply` measures the result, which serves MongoDB and the row store. PostgreSQL's connector measures the returned row before it commits.
The document store knows no rows, so it refuses an op that grows a document past the limit. A bit in the item asks for that, so the entries in an earlier release's log apply as they did.

**Tests.** `ExecuteKeepsRowsWithinTheLimit`, which every side runs.

**Cost.** A row that plain SQL has made larger than 12 MiB can be read, replaced, shrunk or deleted through the gateway, and not otherwise updated. On the document store, field names count toward the limit of an update.
