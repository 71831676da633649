# A quiet table that turned hot kept one lane

**Found by** a reading of [the placement's own list](placing-many-tables.md) of what was left.

**How it showed.** Among 100 tables or more, one that was quiet at `start` has one lane on each shard, and one on PostgreSQL. If it then took more than a lane can write, the lag grew until no switch was possible.
The only cure was `recopy`, and with MongoDB live that began with a rollback, which the lag refused.

**Cause.** A cursor stands for the keys of its lane, so the placement could never change. A key that moves to a lane which is further on misses the changes in between.

## The designs

| Design | Verdict |
|---|---|
| One lane writes a batch over several connections, and moves its cursor after | No. After a crash the standby is ahead of its cursor. The follower would convict sound rows, and the way back would lay an update over the wrong base |
| A lane overlaps its batches, and commits them in order | No. On MongoDB the later transaction's snapshot conflicts with the earlier one's cursor |
| No quiet tables at all | No. It gives up [30 µs a write](four-changes-to-replay-over-many-tables.md) on each side, and the migrations of v0.7.0 would still have to change over |
| A new placement in the plan | No. Every reader of a cursor would need to know whether it was from before or after, also when a side or the record has been restored |
| Spare bits of the cursor's count, each for a group of tables | No. It needs no new format, but one table with notes would hold back its whole group for the length of a copy |
| **The cursors list the tables that are dealt by key** | Built |

## The fix

When all the lanes of a part are at one position, it does not matter which keys each has had. So a meeting brings them there, and one empty batch adds the table to all their cursors.
That batch is the whole hand-over: it is atomic, it shuts out every other owner, and a restore brings back the list that belongs to the rows. The control nodes know nothing of it.

- **The feed then ends, and a new one begins.** So no queue, trial, owed repair or unread version outlasts a key's move. A feed whose guess differs from the stored list ends before it writes or judges.
- **The proof.** The new lane may be proven further than the old one was. So the lanes of such a part all count as proven only as far as the least.
- **Suspects.** The leader asks the lane of the placement, and the worker passes each key on.
- **Notes.** A staged table's notes lie with their lane. MongoDB's side refuses to widen a table that has any in that part, and the feed asks again.
- **The drain** of a rollback without the target, and the two other readers of a key's cursor, go by the list.

`recopy` no longer changes the placement.

## When

After five seconds in a row at a lag of 1 s, the feed looks at the part that is furthest behind. A quiet table is widened if it has two lanes' share of the feed's writes, or a sixteenth if that is less, and its lane carries twice what the part's others do.
After 15 s, half that share and 1.5 times will do.

Two first guesses were wrong.

- **An eighth of the heaviest lane was enough, judged each second.** In a plain backlog of 300 tables on eight shards, tables with 0.3% to 0.7% of the changes were widened. Each new feed idled the machine for 3 s. Catching up fell from 147,000 changes a second to 82,000 with one, and 59,000 with three. `TestABacklogOfManyQuietTablesEndsNoFeed` has that shape. The backlog was not timed again.
- **Each part ended the feed by itself.** A table on eight shards would have needed eight. A part now waits up to 5 s for the others.

## What was measured

In the simulation, a table takes four times what one of eight lanes can write. Without the fix the lag stays at seconds, and no switch is accepted. With it the lag is under 1 s after 17 s forwards and 16 s back.

On 32 cores, with a replica set of one member, about 20,000 updates a second of one small table **needed no help**: one lane carried them in each direction, at a typical lag of 0.15 and 0.20 s.

A second run had three secondary indexes, 101 tables and 80,000 writes a second of `peak-mixed`. In both runs we raised `hotTableShare` to 1, so that about 40% of the writes went to the hot table. Each is one run, and we have none without the fix.

| After the table turned hot | Into MongoDB, during the copy | The way back |
|---|---|---|
| Widened after | 13 s | 9 s |
| Changes a second: before; just after | 39,000 to 57,000; 146,000 to 171,000 | 41,000 to 53,000; 48,000 to 76,000 |
| The greatest lag | 5.5 s | 2.6 s |
| Under 1 s again after | **21 s** | **Not in the 21 s that the run had left.** It stayed at about 2 s |

On the way back, 6.7 of the 8 lanes were idle in the looks with a lag, and the worker waited for the replica set's change stream. So no lane was the limit there, and **the cure's time on the way back is known only from the simulation.**

## Tests

| Test | Fails without |
|---|---|
| `TestQuietTableThatTurnsHotGetsEveryLaneInBothDirections`, in the simulation, which counts each lane's share of the writes | The widening; passing suspects on |
| `TestWideningOutlastsAFaultAtItsCommit`: a death before or after it, a lost answer, and a second owner | The comparison with the stored list |
| `TestOneNewFeedWidensATableOnEveryShard` | The wait for the other parts |
| `TestDrainGoesByTheLanesOfAWidenedTable` | The drain's use of the list |
| `TestNotesStayWithTheLaneOfTheirKey`, on two shards | The refusal; the notes' use of the list |
| `TestQuietTableThatTurnsHotIsWidenedInBothDirections`, on the real pair, in a migration that v0.7.0 began | Not tried |

`TestTableTurnsHotInAStorm` adds the simulation's usual faults. Of 40 seeds under the first rule, none lost a write or gave a wrong verdict, and seed 31 missed the minute that the simulation allows for healing, by 2 s.
Its log gave one change a call, and the hot table was twice truncated and copied again in chunks of five rows. Its lane, at 100 writes a second, needed 10 s under each new feed to write the 128 KiB that a judgement asks for.

Under the final rule seed 31 passed 6 runs of 6, and so did each of the four seeds that CI plays. But a seed of this test does not repeat exactly, and **seed 11 missed that minute in 4 runs of 6.** [The cause was found later](a-new-feed-that-read-too-much-again.md). It too has a log that gives one change a call.
In a traced run that just passed, the storm left 25 s of backlog. The table was widened about 20 s after the storm, and replay then made 670 writes a second against 400 new ones, for about 35 s. The failure that we read ended at a lag of 2.5 s, with no wrong answer.
Asking for half the weight after 15 s of lag still failed 5 runs of 10, so that was not kept.

## Cost, and what is left

- PostgreSQL's state goes to format 10, for one column. Each widening stops replay for about 3 s, and adds the table to each lane's batches until the next switch.
- A switch makes new cursors, so the other direction finds the table anew.
- A small table keeps its one shard, and gets only that shard's lanes, until MongoDB's balancer splits it. A table with `every_version` keeps one lane.
- A staged table is not widened until its notes are settled.
- A lane with less than 1.5 times the load of the others gets no help.
- The worker's log names the table, and `status` does not.
- The least proof is tested only as a function, and a load's search of both lanes' notes not at all.
