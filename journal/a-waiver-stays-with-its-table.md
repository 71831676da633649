# A waiver spread to another table's index

**Found by** the tester of the operator's tools (a model). An expression index was waived, and later dropped. The live MongoDB then lost the unique index of the same name in another schema, and took a duplicate.

**Cause.** Each look at the catalog worked out afresh what a name in `accept_lost` stood for. Once no lost rule had it, it fell on every index that did.

**Fix.** A name is resolved once, by `start` or `waive`. From then on the plan's definition of each table carries its own waivers, as stored plans already did.

**Test.** `TestWaiverStaysWithItsTable`.

**Cost.** An index that is made in mid-migration is enforced even if the file names it, until `waive` does.
