# A partition that was made on the closed side could be dropped unseen

**Found by** the tester of the core (a model).

**How it showed.** A partition was made while MongoDB was live. After the rollback it got its rows in a part of the log that `recopy` passed over, and was later dropped. `verify` was clean, and the next cutover served the dropped rows.

**Cause.** A partition's loss shows only if it is on a list. It got there by a row in the log, or by lacking its guard. A closed side guards a new partition at once, and did not list it.

**Fix.** A `recopy` of everything lists each partition of a live PostgreSQL, as `start` does.

**Failed attempt.** Listing them at each opening. Its tester (a model) found that dropping an empty one then had its table copied again, or halted.

**Test.** `TestLossOfAPartitionThatWasMadeOnTheClosedSideWouldShow`.

**Cost.** After such a `recopy`, the drop of a partition that was empty then counts as a loss too.
