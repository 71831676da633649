# A date within `jsonb` was acknowledged, and blocked the rollback

**Found by** a tester (a model) who used Mongoose.

**How it showed.** MongoDB took a Date, an ObjectId or NaN within a `jsonb` field, and a ragged array. No row holds those, so each was drift, and the rollback waited for an edit by hand.

**Cause.** The validator did not look into either.

**Fix.** It refuses those types in the first eight levels of a value, and any array that is not rectangular.

| Option | Why not, or why |
|---|---|
| A nested `$jsonSchema` | It repeats itself under `items` and `additionalProperties`, so it doubles with each level |
| A loop that flattens one level at a time, to any depth | `$concatArrays` in a `$reduce` copies the list for each container, which is quadratic |
| **One `$map` for each level** | Built. It grows by the level, and fits MongoDB's nesting under eight levels of embedding |

**What is left.** A deeper value, a NUL, and bytes, which no expression can tell from JSON text, are still drift. So the column is still among those that the file accepts as unchecked.

**Cost.** About 0.75 µs for each value within `jsonb`. In batches, on a busy machine, at the best of five runs, an insert with 10 such values and an array went from 24 to 43 µs, and one with 1,000 from 116 to 874 µs.

**Test.** `TestWhatNoJSONOrArrayHoldsIsRefusedAtOnce`.
