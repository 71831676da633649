# Thousands of tables take time in proportion

**Problem.** From `start` to ready, 9,000 small tables took 19 times as long as 900.

**Cause.** We expected a loop over all tables inside a loop over all tables, and the profiles showed none that mattered. The square came from the clock.
Saving progress, the forecast, looking for tables that have left the plan, and each poll of `wait` go through all tables at a fixed pace, and a migration of ten times the tables runs ten times as long.
The control node used 136 s of a core on 9,000 tables, against 4 s on 900.

| Change | Gain by itself |
|---|---|
| Those four wait longer in proportion, from 1,000 tables on | Nothing at 900, by design. Not measured alone at 9,000 |
| Twelve tables of up to 256 KiB share a slot, in place of three. Their tasks mostly wait for a watermark and for orders | The copy of 900 went from 4.0 s to 2.1 |

| One row a table, four busy cores, one run each, s | `start` | Then until ready | The control node's CPU |
|---|---|---|---|
| 9,000 before | 54 | 144 | 136 |
| 9,000 with both | 60 | 76 | 63 |
| 900 with both | 6.5 | 5.4 | 4 |

That is 11.4 times. Other changes to the copy came between the first row and the second.

The checks of the schema and of the fences keep their pace, since the application would feel a later look.

**What is left.** `start` is MongoDB making collections, at about 6 ms each however many are asked for at once. Turning post-images on for 9,000 collections outlasts one rehearsal, and the next goes on from there.
With 9,000 tables a cutover paused for 0.74 s and a rollback for 1.0 s.
