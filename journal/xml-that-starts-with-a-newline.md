# An `xml` value with a blank line after its declaration could not come back

**Found by** the tester of the core (a model).

**How it showed.** A change to a unique column of such a row on MongoDB blocked the rollback by key, over a value that nobody had changed.

**Cause.** PostgreSQL prints `xml` without a plain declaration, and then without one leading newline. The document held a newline and the element. Written back, that printed with none, and replay refused the difference.

**Fix.** A value that starts with a newline is written with one more, so that it prints as the document has it. The gateway writes it so too, and now answers with the same value on both sides.

**Test.** `TestXMLThatPrintsWithANewlineFirstComesBack`.

**Within a composite** it stayed open at first. The catalog now says where a type has `xml`, and those parts of its text get the newline, at any depth (`TestXMLWithinACompositeComesBack`).

**Not covered.** A cast to `text` shows the stored bytes, which have no plain declaration once the row has come back.
