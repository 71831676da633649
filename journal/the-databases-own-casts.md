# Keys went through the database's own casts

**Found by** the tester who worked from public reports (a model).

**How it showed.** With a cast from `text` to `bytea`, rows that had been deleted on MongoDB were back after a rollback. Before a cutover the proof called every document extra, and the advised `repair` deleted them all.

**Cause.** Replay and the proof send values as text and wrote `::type`, which runs any cast that the database has. Both looked for the same wrong key, so neither told on the other.

**Fix.** `value.FromText` calls the type's input function. Those of arrays, enums, ranges and composites cannot be called by name, so they go through `json_to_record`. The doubts about foreign keys, which had the same mistake in both directions, use it too.

**Cost.** A JSON object for each replayed value of those types. It was not measured.

**Test.** `TestStatementsIgnoreTheDatabasesOwnCastsAndOperators`, with 16 types of key and casts that are made after the start.
