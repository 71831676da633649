# A halted table refused the payments that needed a question

**Found by** the tester of the clients' records (a model). It came with the fix that stopped the gateway from storing null in a generated column.

**How it showed.** With MongoDB live, a new type for an unrelated column halted a table. Every write that changed a generated column's input was then `unavailable`.

**Cause.** A trial needed the whole table to be as the plan has it.

**Fix.** It now falls back to the table as it is, found by its OID, with the columns that have kept their number and type. Only a value whose own column or input has changed stays `unavailable`, since PostgreSQL no longer knows it.

**Cost.** Three more queries for each question about such a table.

**Test.** `TestRowIsTriedInATableThatHasChangedElsewhere`.
