/** A mistake in a call, or a refusal by a gateway. Nothing was applied. */
export class TidemarkError extends Error {
  override name = "TidemarkError";
}

/** No gateway could answer. A transaction is tried again. */
export class Unavailable extends TidemarkError {
  override name = "Unavailable";
}

/** A commit was sent, and may or may not have been applied. With `once`, the same call can safely be made again. */
export class OutcomeUnknown extends Error {
  override name = "OutcomeUnknown";
}

/** Another row has a key or a unique value. The transaction cannot go on. */
export class ValueTaken extends TidemarkError {
  override name = "ValueTaken";
}
