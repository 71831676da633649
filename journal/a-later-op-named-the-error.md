# On MongoDB a later op named a transaction's error

**Found by** the developers (models).

**How it showed.** One op of a gateway's transaction broke a unique rule, and a later one updated a missing row. PostgreSQL answered `invalid`, and MongoDB `not_found`.

**Cause.** The gateway runs the ops in memory and sends their writes afterwards. A transaction that failed in memory sent none, so no index saw the first op.

**Fix.** If an op fails after a write to a table with a unique index, the transaction runs again by itself. It then sends the writes before the failing op, and is undone whatever MongoDB says of them.

**Test.** `TestGatewayTransactions/*/FailAtTheirFirstFailingOp`.

**Cost.** One more MongoDB transaction for each that fails in this way. Those that succeed pay nothing.
