# Replay overwrote the row of another key

**Found by** the tester who worked from public reports (a model).

**How it showed.** A key was made case-blind after the cutover. Replay of `bob` overwrote `Bob`, and the rollback was accepted.

**Cause.** `ON CONFLICT` goes by the index as it now is, and the plan still said that only identical keys are equal.

**Fix.** The upsert changes only a row whose key is identical, and refuses its row otherwise. A text key is always compared by its bytes too, also in the gateway.
That missed a new type which pads or rounds the key before the comparison. So replay describes a table again when a type changes, and then reads back the keys that it writes.

**Cost.** One more comparison for each row with a text key.

**Tests.** `TestKeyThatComesToEqualAnotherOverwritesNoRow`, `TestGatewayTakesNoOtherRowForAKeyThatHasJustBecomeCaseBlind`.
