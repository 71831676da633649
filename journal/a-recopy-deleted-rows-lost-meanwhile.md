# A recopy deleted the last copy of rows that were lost meanwhile

**Found by** the tester of the core (a model).

**How it showed.** With the target live, a bit flipped there during the sweep of a `recopy`. The sweep deleted the 7 good rows from the source, kept none, and `verify` exited 0.

**Cause.** Rows are kept before the sweep begins, and a node answers the proof's lookups in a lost range as absent.

**Fix.** Every repair, whoever asked for it, asks the live nodes that would hold its deleted keys for their losses. It does so after reading them, so no loss falls in between. The keys stay as drift until `repair --accept-damage`.

**Test.** `TestRecopyDeletesNoRowThatTheLiveSideLosesMeanwhile`, which follows the way on to a rollback.

**Cost.** One call to each such node for a batch of repairs that deletes.
