# The Go client stored 1999 cents as 20

**Found by** a tester (a model).

**How it showed.** A `type Cents int64` with a `String` method was 1999 on PostgreSQL, and 20 on MongoDB. `float32` amounts and `[]string` for `jsonb[]` differed too.

**Cause.** PostgreSQL got the value through pgx, and MongoDB through a second conversion that imitated pgx, with `fmt.Sprint`.

**Fix.** A value is read once, by pgx's own encoder for the column's type, into Tidemark's canonical form. PostgreSQL gets that as text from the connector's codec, and MongoDB from the mapping's. The imitation is deleted. Where pgx would cut a fraction off, overflow a `real` or print a time into a text, the client refuses.

**Test.** `TestEitherSideGetsWhatPgxWouldHaveSent`.

**Cost.** Each value is encoded for both sides. That was not timed. Types that only one connection's pgx has registered must be given as text.
