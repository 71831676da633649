# Widening `real` to `double precision` replayed a value that never was

**Found by** the tester of the core (a model).

**How it showed.** Under writes, 26 to 65 keys went on record as wrong after replay. An `every_version` table got 0.1, where the source had only ever held 0.10000000149011612. The sweep mended the final values.

**Cause.** A change from before the `ALTER` has the text of a `real`, and was read as that of a double. PostgreSQL widens the number, and not its text.

**Fix.** A logged `real` is read at its own width.

**Test.** `TestRealThatWasLoggedBeforeAWideningIsReadAsPostgresWidenedIt`.

**Cost.** None.
