# `set-aside` refused a key with an escape

**Found by** a tester (a model), as a lead.

**How it showed.** `["caf\u00e9"]`, as Python prints that key, was answered with "the source does not refuse the key".

**Cause.** Keys were compared as JSON text.

**Fix.** Their strings are decoded first. Numbers and the order of fields stay as they were written, so no key stands for another. It has no cost.

**Test.** `TestKeyIsSetAsideHoweverItIsEscaped`.
