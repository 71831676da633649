# The gateway wrote to an aborted copy

**Found by** the tester of the operator's tools (a model).

**How it showed.** A finished rehearsal was undone by the manual's steps, and a second try of the same tables was aborted. In the next wave the gateway served a table from the aborted copy, while PostgreSQL was live for it.

**Cause.** The table stayed among those that earlier waves had moved, although a later migration had taken it again.

**Fix.** A migration that has a table of its own does not hand it on as moved, unless it finishes. Nor does `start` take over one that is open on the source and gone from the target.

**Test.** `TestTableThatIsMigratedAgainAndAbortedIsNoLongerMoved`.

**Cost.** None.
