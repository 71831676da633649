# A key that the gateway had just written could not be found

**Found by** the tester of MongoDB and the gateway (a model).

**How it showed.** After a `put` of `"AB12"` in a `char(8)` key, `get` gave null and `delete` left the row. `"abc "` overwrote `"abc"` in a `varchar(3)` key, and a `timestamptz(0)` key was rounded.

**Cause.** The gateway passed a key on as it came. PostgreSQL pads, trims or rounds what it stores, and not what it searches for.

**Fix.** The gateway fills `char(n)` keys with blanks before any side sees them. It refuses to write a key that PostgreSQL would trim or round, since two keys would become one. Reading or deleting such a key finds no row, as before.

**Test.** `TestGatewayGivesOneAnswerOnBothSidesAndWhatItTakesComesBack`.

**Cost.** One more pass over each op on a table from PostgreSQL. It was not measured. A document that an earlier gateway wrote after `finish`, under a `char(n)` key with no blanks, needs them added.
