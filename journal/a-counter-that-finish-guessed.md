# A `finish` without the source gave again what `nextval` had given

**Found by** a tester of the operator's tools (a model).

**How it showed.** After the cutover the application took 50 keys from `nextval`. PostgreSQL was down at `finish --accept-unchecked`. The gateway then gave the same 50.

**Cause.** Without the source, every counter took over from where the cutover had left it. When the source came back its sequence was closed, and the counter was not raised.

**Fix.** Without the source, only the sequences that a gateway has drawn from are handed over. The others are judged when it comes back. If it never does, the gateway's error says how to set the counter. To raise the counters once the source is back was built first, and left the repeats for as long as it was away. The highest key on MongoDB would miss deleted rows, and numbers within a text.

**Tests.** `TestFinishWithoutTheSourceGuessesNoSequencesPlace`. `TestRestoreAfterFinishIsReconciled` sets such a counter by hand.

**Cost.** If PostgreSQL is lost for good before `finish`, a table that has had no number from a gateway gets none until the operator has set its counter.
