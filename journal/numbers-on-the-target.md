# Counters that reserve from the sequence

## The problem

After a cutover nothing replaced a sequence. A collection of counters, which is what an application makes, blocked the rollback, and knew nothing of the numbers that PostgreSQL gave between two cutovers.
A counter has to hold across a rollback that cannot read it, and the pause has no room for a step that grows with 900 sequences.

## Options

Only the third was built, so the others have no figures.

| Option | For | Against |
|---|---|---|
| Copy the sequences in the cutover's pause, and the counters in the rollback's | No gaps | Two more round trips in each pause. A dead target leaves only a guess, and a hot sequence passes the million that a rescue skips in 12 s. A table outside the migration that shares the sequence gets the same numbers |
| The same, with a bound on record in PostgreSQL | No gaps unless the target dies | The same round trips and the same fault with a shared sequence. It too needs PostgreSQL to raise the bound |
| **The counter gives only numbers that it has drawn with `nextval`** | The sequence is the bound. No step in any pause, no new state in PostgreSQL, and a shared sequence is safe | A rollback skips the spare numbers. An outage of PostgreSQL is outlasted only by those |
| Draw each block from PostgreSQL, with no counter until `finish` | The least code | The standby's outage stops the live side's inserts at once |

## Decisions

- **The reserve grows with use.** A fixed one of a million would overflow `lpad(nextval(…)::text, 6, '0')` at the first rollback. One that equals what has been given since the cutover at most doubles the numbers that are used, and lasts half as long as the target has been live.
- **The cutover reserves nothing.** It only notes where each sequence stands, after the pause, in one bulk write. An application that numbers its rows itself sees no change, and `finish` can do without the source. The price is that a first draw needs PostgreSQL.
- **It draws, and does not `setval`.** That needs no lock and no ownership, and is right beside other sessions and caches.
- **A draw writes a message to the log.** `nextval` logs once in 32 calls, so a commit might otherwise wait for no standby.
- **A counter takes no run that is not past its last number,** and tells the source to pass that first. So a failover to a standby that lagged repeats nothing. The leader does the same before a rollback.
- **Spare numbers are kept in the gateway's memory.** They were first stored in the counter, where every gateway could use them in an outage. A restore brought them back, and 2 was followed by 2. The sequence cannot show such a restore, since it stands at the counter's last number either way. The price is that a gateway which starts while PostgreSQL is down has none.
- **A shared sequence is not handed over.** To split its range would need its owner's rights, and would take a `bigint` past what JavaScript can count. So `finish` is refused if the application draws from it, and otherwise leaves it to PostgreSQL.
- **Spare numbers end with their cutover,** since the sequence may be restarted while PostgreSQL is live.

With MongoDB killed after 1,500,000 numbers, and `--skip-numbers 0`, the sequence went on from 2,120,011.

## After `finish`

Three cases still gave a number twice. In two the counter was its own only memory, and a restore took it back: after `finish`, or before a `finish` that could not read the sequence.
That is worse than a restored sequence, since a gateway that ran on still held a block which the counter gave out again. In the third PostgreSQL went on drawing from a sequence that had been handed over.

| Against a restore | Outcome |
|---|---|
| Refuse a `finish` without the source | It mends one case of two, and the way on would be a guess for each of 900 sequences |
| Each gateway remembers what it has taken | A gateway that restarts, or a second one, knows nothing |
| Notice the restore by the collection's UUID | A restore of the files keeps it. It would not say how far to skip either |
| Numbers from the clock | They fit no `integer` |
| **The control nodes hear of each block before it is given** | Built. A block that they have heard of is dropped, and the counter passes their mark. A `finish` without the source does the same for all counters |

The price is that a gateway which reaches no majority of the control nodes has only its spare numbers. So it now keeps those after `finish` too.
To give numbers anyway and tell them later was considered, and is wrong if that gateway dies first.

| Against PostgreSQL's draws | Outcome |
|---|---|
| Move the sequence to the middle of its range | Nobody is refused. But invoice numbers would jump to 16 digits, and `lpad` cuts those short in silence |
| Revoke its rights | A superuser passes, and the next `GRANT ON ALL SEQUENCES` undoes it |
| See whether it has moved since the cutover | A draw whose answer was lost, or a rollback that was given up, looks the same, and would refuse a healthy `finish` |
| **Put it at its end, under its lock** | Built. `nextval` fails. Its comment keeps the last number, so a `finish` that is repeated reads that, and reopening the tables puts it back |

So that this stops no table that stays, more sequences count as shared: one that such a table's trigger names, and, while any table but a schema tool's stays, one that no migrated table owns or has as its default.

**Closing stopped production.** An application that went on calling `nextval` itself lost its numbers at `finish`. So did a table that stayed and drew through a function or a domain. The catalog shows the second kind, and is now followed through functions. It cannot show the first.

| For a sequence that has moved since the cutover | Outcome |
|---|---|
| Refuse `finish` | A draw whose answer was lost looks the same, and nothing says "keep it" |
| Give it a counter and leave it open | Numbers are given twice once the application turns to a gateway |
| **If no gateway has drawn from it, it stays with PostgreSQL** | Built. The control nodes tell a gateway's draws from others after a restore. A crash moves a sequence by up to 32, which its `log_cnt` of 0 gives away |

One that lies idle from the cutover until `finish`, and that only the application's own SQL would use, is still closed.

The closing first waited for each sequence's lock. One open transaction then held up the whole hand-over, and no gateway had a number of any sequence meanwhile. A sequence that is held is now set without its lock, after its comment has been committed. A draw of PostgreSQL's own in the microseconds between the read and the `setval` would go unseen.

The search for sharers first ran in every draw, and a live source is asked for each number by itself. With 700 staying tables that each had a trigger, a draw took 15 to 41 ms with no search, 42 to 77 ms with the triggers' own text, and 99 to 139 ms through functions. A live source now leaves it out: 8 to 24 ms (three draws each, on a busy machine).

**What is left.** A plain driver's `$inc` after `finish` passes nothing of Tidemark's, so it is restored with the rows, as `nextval` is. Nor is anything left to tell if the control nodes' disks go back along with MongoDB.
A source that is out of reach at `finish` is closed once it comes back. A sequence whose owner's rights Tidemark lacks cannot be closed, and is handed over only if no table stays.

## A declared collection is fenced

Leaving it out of the list of new collections was not enough. It would still count as another application's data, which needs a pass for the write block and can hang a sharded cluster while that is set. Behind the fence it needs neither.

## Speed

`BenchmarkHotSequence` has the rig. The goal was 80,000 numbers a second. Three runs of 3 s on 16 shared cores, with three MongoDB members, gave 1,112,000, 853,000 and 506,000, and no number twice. The machine's other load varied.
