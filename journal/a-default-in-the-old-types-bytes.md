# After a change of type, a default kept the old type's bytes

Found by the tester of schema changes (a model), in the fix of [recopy-keeps-the-meaning.md](recopy-keeps-the-meaning.md).

**How it showed.** After a cutover an `int` with a default became a `numeric`. `recopy` then read an omitted field as the integer's eight bytes, and filled live documents with them.

**Cause.** `carryOver` kept what a missing field stands for as packed bytes, which only the old type can read. The constants of a partial index had the same flaw.

**Fix.** Each such value is written as the old column would write it and read as the new one would, so a document means the same with its field as without. If the new type cannot read it, `recopy` refuses.
A default that is no label any more stays what it was, and the validator requires the field from then on. A document that was inserted during the halt has no row to be compared with, and is now checked against the new labels and limits.

**Tests.** `TestDefaultKeepsItsValueWhenItsColumnGetsAnotherType` and `TestDefaultThatIsNoValueOfTheNewTypeIsNeverWritten`.

**Cost.** None.
