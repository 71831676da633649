# Another spelling of an IPv6 address passed a unique index

**Found by** the tester of the core and the gateway (a model).

**How it showed.** While MongoDB was live, `2001:db8:0:0:0:0:0:1` was taken beside `2001:db8::1`, in a unique column and in a key. It then blocked the rollback. So did `1 day 02:03:04` in an `interval day to minute`.

**Cause.** The pattern of an `inet` took any run of hex digits and colons, and that of an `interval` ignored the column's last field.

**Fix.** The pattern is exact, for the gateway and the validator alike. `cidr`, `oid`, `xid8`, `pg_lsn`, `bit varying` and ranges of integers had none, and now have one.
Parsing in Go would have been shorter, and would not have stopped a plain driver.

**Tests.** `TestLiteralIsTakenJustAsPostgresPrintsIt` has PostgreSQL print every spelling of all 256 patterns of zeros. `TestValidatorTakesJustTheValuesThatComeBack` runs the pattern on MongoDB.

**Left.** `money`, ranges of times, multiranges, `tsvector` and `tid` have no pattern: their spelling depends on a locale, a calendar or an order. `TestGatewayRefusesARangeThatCannotComeBack` now uses a `daterange`.
A range that is empty or runs backwards, a `cidr` with host bits, a number past its type's range, a long `"char"` and a null in a `NOT NULL` domain are taken too, and block the rollback by their key.

**Cost.** A longer pattern for each address that is written.
