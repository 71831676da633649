# An exclusion follows a table's columns, and a deleted row's excluded values go with it

Trying `exclude: true` by hand on PostgreSQL and a sharded MongoDB showed two ways in which a secret went where it should not.

## A renamed table leaked

After `ALTER TABLE login RENAME TO member`, the new name joined as a new table. The file had no mapping for it, so the password hashes were copied.
The rule under the old name then blocked the cutover for good, since a running migration's file cannot change.

| Way to recognize the table | Outcome |
|---|---|
| By its revision, which holds its OID | Tried. It failed when a new table took the old name in the same transaction: the plan had replaced the old revision before the renamed table joined |
| By the name of the excluded column alone | Not tried. An unrelated table with a column `pin` would lose it |
| By having all the column names of a table with exclusions | Chosen. It needs no history, and also covers backups and tables that are built beside the old one and swapped in |

The price is that an unrelated table of the very same shape has the column excluded too, and so [the operator has to say which it is](a-table-taken-for-a-copy.md).
A leak cannot be taken back, so that is the better mistake. A table that is renamed and loses a column at once is not recognized while its old name is in the plan.

## A new row inherited from a deleted one

Replay folds a delete and an insert of one key into a put, and the way back keeps a row's excluded columns under a put. So a new login had the old one's hash,
but only if both changes fell in one batch. The folded change now says that it is `Anew`, and gets the defaults.
If PostgreSQL refuses that row and it is mended later, the old values still stay.
