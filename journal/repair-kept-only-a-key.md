# `repair` kept only the key of a document that fits no row

**Suspected by** a tester of the operator's tools (a model).

**How it showed.** A document on the standby MongoDB had a field that no column is mapped to. `repair` overwrote it, and `kept` listed the key with no values.

**Cause.** A scan of MongoDB gave such a document whole, and a lookup, which `repair` uses, did not.

**Fix.** A lookup does too.

**Test.** `TestRepairKeepsTheWholeOfADocumentThatFitsNoRow`.

**Cost.** None for a document that fits.
