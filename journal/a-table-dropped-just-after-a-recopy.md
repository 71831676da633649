# A table that was dropped just after a `recopy` stopped all replay

**Suspected by** a tester (a model).

**How it showed.** MongoDB was live, and had a deletion that replay had yet to read. A whole `recopy` was run, and that table was dropped on PostgreSQL before replay had been set up again.
The setting up then failed for good with `note the deletions: the table was dropped or altered`, and no table was replayed. With PostgreSQL live it did not happen.

**Cause.** The setting up marks the sequences for the deletions that it passes over, which needs the table. It did so for halted tables too.

**Fix.** Once the table is halted, that failure is passed over, as replay passes over the table. Its deletions are still noted for excluded columns.

**Test.** `TestTableThatIsDroppedJustAfterARecopyHoldsUpNoOther`, with either side live.

**Cost.** None.
