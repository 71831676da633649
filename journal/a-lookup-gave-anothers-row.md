# After `finish`, a lookup by a unique index gave another customer's row

**Found by** the tester of the core (a model).

**How it showed.** The application added a field of its own to its documents, as it may after `finish`. Of 800 lookups by e-mail from eight clients, 443 then returned another customer's row.

**Cause.** The search for the holders read documents strictly, and so could not read these. It handed an unreadable document's key to every lookup of the group that had found no holder, counting on the read of that key to fail. That read allows foreign fields after `finish`, and succeeded.

**Fix.** The search allows foreign fields too. A document that it still cannot read goes only to the lookup whose candidate it was.

**Cost.** One query for each lookup without a holder, in a group that has met an unreadable document.

**Test.** `TestGatewayTakesNoRowForAnotherOrForNone`.
