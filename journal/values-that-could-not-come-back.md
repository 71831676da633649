# MongoDB took values that blocked the rollback

**Found by** the tester of MongoDB and the gateway, and an acceptance check (both models).

**How it showed.** Microseconds in a `timestamptz(3)`, an unknown label or `"1 hour"` were acknowledged through the gateway. So were 0.1 in a `real` and a string in a `numeric` through a driver. Each then blocked the rollback.

**Cause.** Only PostgreSQL knew a column's modifiers, and it was not asked while MongoDB was live.

**Fix.** `record.Column` reads the modifiers from the type's name, so the plans of earlier releases have them too. The plan gains the type under a domain, and an enum's labels.
The gateway rounds times and refuses the rest, and the validator is made from the same facts. Labels are left to PostgreSQL while it is live, because the plan hears of a new one seconds late.
Times are rounded and not refused, since applications write the clock's time to such columns today.

**Tests.** `TestGatewayGivesOneAnswerOnBothSidesAndWhatItTakesComesBack`, `TestValidatorTakesJustTheValuesThatComeBack`, `TestGatewayTakesEveryIntervalAsPostgresPrintsIt`.

**Money.** In the locales C and en_US, the gateway now gives MongoDB a plain amount in PostgreSQL's words, and refuses any other text. A live PostgreSQL still judges for itself.

**Magnitudes.** The tester of clients' records (a model) put an `oid` over 32 bits, and an interval of 179,000,000 years. Each had the right form, was taken, and blocked the rollback.
The gateway now checks the size of both, and of an `xid8`. `TestGatewayRefusesARangeThatCannotComeBack` has PostgreSQL judge these and the amounts.

**Left.** Only PostgreSQL can read composites, the types of extensions, and `money` in other locales, whose form comes from the server's C library. So a misspelled one is still taken, as is `money` from a plain driver.
`TestGatewayRefusesACompositeThatCannotComeBack` expects that of a composite. Ranges [came later](what-only-postgresql-does.md).
The validator does not look into `jsonb`, nor at the times and floats in an array.

**Cost.** The validator scans each text for NUL, and has an expression for each `date`, `real` and coarse timestamp. It was not measured.

**A key of `money`.** A tester of the fixes (a model) deleted the key `8.00` on MongoDB, which was acknowledged and left the row `$8.00`. Only ops that carry a row had their key checked. Now all do, as `TestGatewayRefusesMoneyThatCannotComeBack` shows.

**An array of `money`** was taken as it was given, and blocked the rollback. Each amount is now reworded or refused as a lone one is, which the same test shows.
The tester of that fix (a model) found that it refused the sound values of an array of a domain over `money[]`, whose elements are literals. Those are passed on unread again.
The first mend went by a value's braces, and so took `["{1.5}"]` for a plain domain over `money[]`, which blocked the rollback. The two columns had the same description, and now differ.
