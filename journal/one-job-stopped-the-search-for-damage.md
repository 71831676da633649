# One table's job stopped the search for damage in all

**Found by** the tester of the core (a model).

**How it showed.** One table's copy had halted on an index. A flipped bit in another was not reported in 10 minutes.

**Cause.** The repeated sweep rested while there was any job.

**Fix.** Once a table outside every job has gone unread for 4 minutes, the sweep of such tables goes on, and takes turns with the jobs' tasks.

**Test.** `TestJobThatLastsKeepsOnlyItsOwnTablesFromTheRepeatedSweep`.

**Cost.** A long copy of some tables then gets half the slots. The two share the brake's budget, so on a busy database that pass can still be late.
