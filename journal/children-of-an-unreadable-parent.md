# The children of an unreadable document read as absent

**Found by** the tester of the core (a model).

**How it showed.** A driver put a date into an invoice's `jsonb`. The gateway refused that invoice, as it should. But it gave null for its lines, and acknowledged a delete of one that removed nothing.

**Cause.** A child whose key leads to its root is sought by the root's `_id`. The document's problem was stored under the root alone, and an absent child has no root to ask.

**Fix.** A row that was sought through such a document gets its problem. It costs nothing.

**Test.** `TestGatewayTakesNoRowForAnotherOrForNone`.
