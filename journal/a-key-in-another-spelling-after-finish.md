# After `finish`, a key could be stored twice

Found by the review of the manual's limits (a model).

**How it showed.** `{n: 2, bill: 1}` was taken as an `_id` beside `{bill: 1, n: 2}`. So was a UUID of another subtype, and a time of day in a unique `date`.

**Cause.** `finish` kept the validator only for the spellings that read as a row. The others had counted as part of the way back, but they get past a unique index too.

**Fix.** All of them stay. A validator of the operator's own is still refused only where it was before.

**Test.** `TestKeyHasOneSpellingAfterFinish`.

**Cost.** A collection with a composite key, or with a UUID, a date or an address in a rule, keeps a validator after `finish`, which names it.
