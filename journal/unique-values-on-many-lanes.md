# Lanes run apart, and meet when a unique value collides

A table with a unique index had one lane, since a value that passes from one row to another must be freed before it is taken. That held replay to 10,000 to 15,000 changes a second.

## The options

| Way | Verdict |
|---|---|
| Order the changes that share a value, by reading the log | Not built. Neither log says which value a change gave up, unless PostgreSQL logs whole old rows and MongoDB keeps pre-images |
| Delete the row in the way, and let its own lane write it again | Not built. A true duplicate would then remove a good row, and the proof would see rows vanish |
| Order them once the standby has refused one: a *meeting* (991cecb) | Kept |
| Build plain indexes, and make them unique at the seal (78c3a26) | Built and removed |

In a meeting all lanes come to one position, and those that still collide commit in one batch. The live side held exactly those rows at that position, so a refusal there is a true one.
It is in `replay`, so the way back has it too.

## Measured

One shard of three members, since such a table stays whole. Thousands of changes a second from a backlog, in the order run. [The manual](figures-postgresql-to-mongodb.md) has the machines.

| | No value changes hands | Two rows swap once in 300 changes | Cutover's pause, 1 M rows |
|---|---|---|---|
| One lane (45c2524) | 15.5, 15.4, 13.9 | 5.3, 4.8, 4.8 | |
| Meetings | 53.5, 53.6, 56.1 | 10.2, 11.1, 12.5 | 0.52 s |
| Meetings, but always trying alone first | | 9.4, 9.8, 10.8 | |
| Unique only from the seal | 59.2, 56.3, 62.1 | 58.4, 48.1, 46.5 | 0.88 s |

Uniqueness from the seal is four times as fast when values keep changing hands. But MongoDB reads the whole index to make it unique, so the pause grows with the table.
The pauses are single runs at one size. At their rate, a table of 30 M rows would hold writes for over 10 s.
It would also find a duplicate only in the pause, and it does nothing for the way back, where the constraints are the user's. Converting before the pause needs meetings from then on, so it could only be an addition to them.

## What went wrong

**Swaps were first slower than on one lane**: 2,500 changes a second against 5,900, on a loaded machine. A joint batch failed half way, and then deleted and inserted all its rows.
It now vacates only the rows whose unique values change, and does so at its first try while a table is trading (eae6cd9). The same run gave 15,700.

**Two damaged rows can each hold the other's value**, and then neither repair succeeds alone. A lane keeps a repair that collided, and brings it to the next meeting.

**Before the index exists, nothing refuses a value that another lane has yet to free**, so the build after the copy can meet a duplicate that the source never had.
The table's lanes then commit only together until a second build has finished.

## The limit

Even one swap in 20,000 changes costs 40% of the rate (29,000, 33,000 and 33,000 a second). While nearly every batch collides, the table's lanes commit as one, and only their reading and mapping run side by side.
