# A recopy wedged the way back where unique values had changed hands

**Found by** the tester of the operator's tools (a model).

**How it showed.** While MongoDB was live, 400 rows swapped a unique value in pairs, and a `recopy` had to bring that to PostgreSQL. No row was mended, `rollback` was refused, and replay of other tables stood still for 25 s at a time.

**Causes.** The [fix for lanes that lock each other out](lanes-that-lock-each-other-out.md) left out repairs, which kept trying side by side.
With that mended, a shuffle of 3,000 rows still never ended. Its rows can be repaired only all at once, and a lane kept 256 for 5 s. Each meeting also spent 9 s on finding, link by link, that none of the part it had could be written.

**Fix.** Repairs that were kept waiting are tried again by one lane at a time. A lane keeps up to 2,048 repairs that collided, for a minute.
A meeting tries them all at once. If they collide, it looks for those that fit only when no new ones have come, and among each lane's latest 256.

**Tests.** `TestRecopyBringsBackUniqueValuesThatHaveChangedHands`, `TestRingOfRepairsIsMadeTogether`, `TestRepairsThatNeedEachOtherAreMadeBesideOneThatCannotBe`.

**Cost.** A lane that waits for its turn replays nothing, which took some seconds for the shuffle. A meeting with repairs that collide tries one more batch. Beside a true duplicate, a swap waits until the proof asks again.

**Still open.** One ring of more rows than the lanes keep is never mended: about 16,000 on PostgreSQL, or 2,000 if they are over 1 KiB. It stays reported, and `rollback` is refused. `TestRingOfMoreRepairsThanTheLanesKeepIsMadeTogether` is expected to fail.
Deleting the stale rows first would mend a ring of any size. That was not built, since it would destroy their excluded values.

**Also open.** The tester of this fix (a model) shuffled 6,000 values and went on writing those rows, 17 times a second. `recopy` had not mended them after 100 s, and held up other tables' replay. Without the writes it took 23 s.
By reading, each write drops its row's repair, so the ring is never whole at a meeting.

**Tried.** A lane kept a repair past a write of its key: it took the new row if that collided too, and merged a partial one into it. With a ring of 6,000 rows and about 17 writes a second, five runs of six were then mended within 35 s, and none of six without it in 90 s.
The sixth had mended nothing after 90 s, for a reason that was not found. So the stall stays, and the change was left out, since it alters what a repair writes. It does nothing for a ring that is too large.

**Tried for a large ring, and dropped.** A lane kept 2 MiB of repairs, whatever their number. That passed the test's ring of 8,400. On real servers a ring of 24,000 was not mended within a minute in two runs of two, on a busy machine.
The sweep stood at 632 keys in one and 8,192 in the other, while replay was 27 and 11 s behind. So that limit is not the first that such a ring meets.
