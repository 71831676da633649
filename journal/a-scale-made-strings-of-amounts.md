# A column's scale made strings of ordinary amounts

**Found by** a tester (a model) who moved Lago's schema by the manual alone.

**How it showed.** In `numeric(65,30)`, Prisma's default, 9,999.50 was a Decimal128 and 10,000 the string "10000.000…". After the cutover `$sum` over 270,000.25 gave 9,999.50, `$gt` missed two rows of three, and `$inc` failed. `check` was silent, and the models said Decimal128.

**Cause.** The 34 digits were counted with the zeros that the scale adds, although reading puts those back.

**Fix.** A decimal drops as few last zeros as it must to fit. With no scale only a whole number does, since a fraction's zeros are then part of the value. The validator refuses a string where a number would do. `check` names each column that can still have a string, and the models give it both types.

## Documents that were already stored

| Option | Why not, or why |
|---|---|
| Write the new form everywhere | MongoDB takes "10000.000…" and 10000 for two values. A key would get a second document, in another lane, and a unique value or a claim a second holder |
| Keep the old form in a whole migration | The gateway would write strings into a finished table for ever, and undo any conversion |
| Copy such tables again at the upgrade | It can take days that nobody asked for, and a live target cannot be copied to |
| **Mark each new column in the plan** | Built. A column without `drops_zeros` keeps its strings only where they tell documents apart: in a key, a shard key or a unique index. Elsewhere it gets numbers at once, and takes and reads both, so one `updateMany` converts it on any side |

Every new copy from a live source sets the mark. Three things followed from that, and were found by reading:

- A column that has both forms and then gets a unique index is copied again. On a live target the index's build finds the numbers, and names the spelling that it needs.
- A column that loses its scale would read 10,000 with 29 zeros, where its row has 30. With the source live it is copied again. With the target live, the sweep that follows such a change mends the zeros, as it did for a driver's numbers.
- A recopy first looks for keys that only the target has, and would have taken each old `_id` for one. It skips that where the `_id` is spelled anew.

**Two wrong guesses.** The first fix gave numbers to an old column that only a unique index's condition read, as in `WHERE balance = 0`. The validator allows one spelling there too, so the new one refused the stored strings, and after `finish` the old one refused the new numbers. The tester of the fix (a model) found that. Such a column now keeps its strings.

The validator first kept the old, rough test of a double in a key, and so refused 1e18, which now reads as one. A property test found that. It now counts a double's digits exactly.

**Cost.** The control nodes' record goes to version 5, since v0.7.0 would write such keys twice. A decimal that fits as it stands takes the same path as before. An old table's keys and unique values stay strings if it has finished.

**Tests.** `TestEveryDecimal128IsStoredAsOne`, `TestTableThatAnEarlierReleaseCopiedKeepsTheStringsThatTellRowsApart`, `TestAmountsThatTheirScalePadsAreNumbers` and `TestPaddedDecimalsOfAnEarlierReleaseComeBackAndBecomeNumbers`, which starts under v0.7.0.
