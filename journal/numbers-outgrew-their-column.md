# Skipped and spare numbers outgrew their column

**Found by** two testers (models), of the operator's tools and of a new user's path.

**How it showed.** After `rollback --without-target`, `'INV-' || lpad(nextval(…)::text, 6, '0')` gave ten invoices in a row one number, and a `numeric(6)`, a `varchar(8)` and a table with range partitions refused every insert. After a plain rollback, three gateways that had given one number each had taken a `smallint` column's `bigint` sequence from 30,000 to 33,004.

**Cause.** The skip knew only the limits of `smallint` and `integer`. The reserve knew only the sequence's own end.

**Fix.** `rules.Narrow` finds the furthest number that a sequence's columns hold, and both go by that. It asks the server, with a number in place of the call to `nextval`, and halves the range. It tries the column's type and domain, its own checks, the columns that refer to it or are computed from it alone, and the partitions that split by it. The value must also read back as its number. The counter stores the result, so it bounds spare numbers after `finish` too. It never refuses a number that was asked for, since a partition may yet be made.

| Other ways | Why not |
|---|---|
| Read the limit from the type and the formula's text | Each of `lpad`, `to_char`, `right` and `to_hex` would need a rule, and the next would be missed |
| Search within one statement | A number that is too large is an error, which ends the statement. PostgreSQL 15 cannot test a cast |
| Let a column that holds no more numbers count as having no room | A sequence that has outgrown an old column would skip nothing for the others. So what refuses even the next three numbers is passed over |

The first version stopped a sequence's numbers while its closed table was locked, which a new tester (a model) found: the server takes the table's lock to print a check or a partition key. A draw now waits 10 ms for that, and otherwise the counter keeps the limit that it had. If it had none yet, that block is bounded by the sequence alone. `TestDrawDoesNotWaitForItsTablesLock` shows it.

**Tests.** `TestSkipsAndReservesGoByWhatTheColumnCanHold` has 20 kinds of column. `TestSpareNumbersLeaveRoomInTheColumn`: 200 numbers took the counter from 30,000 to 50,020 without the fix.

**Cost.** Four more catalog queries for each block that a gateway reserves. A plain integer column needs no trial. Any other needs one for each limit that is out of reach, and about 25 for one that is not, of which the server may log some as errors. The first test makes 20 draws and a skip of 20 sequences in under 3 s, with its setup.

**What is left.** A rule over several columns is not tried, nor a trigger's own formula, which `check` names. The marks by which a rollback passes over a far number still know only the integer types.
