# The gateway remembered a table that a restore had lost

**Found by** a tester (a model), from reading.

**How it showed.** The row store was restored to before a table was made, and the loss was accepted. The table was made again with other columns, and the gateway refused each write as `invalid`, for a column that it has.

**Cause.** The gateway kept a table's definition for good, since the row store alters none.

**Fix.** It forgets them whenever it hears that a loss has been accepted, as the connector already did. That costs each op on such a table one atomic load.

**Test.** `TestTableThatARestoreLostIsServedAsItIsMadeAgain`.
