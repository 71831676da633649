class TidemarkError(Exception):
    """A mistake in a call, or a refusal by a gateway. Nothing was applied."""


class Unavailable(TidemarkError):
    """No gateway could answer. A transaction is tried again."""


class ValueTaken(TidemarkError):
    """Another row has a key or a unique value. The transaction cannot go on."""


class OutcomeUnknown(Exception):
    """A commit was sent, and may or may not have been applied. With `once`, the same call can safely be made again."""
