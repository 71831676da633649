# What a switch over 900 tables waits for

## The problem

A rollback that is asked for just after a cutover should be made within 3 s. A second cutover had [waited 4 to 18 s](four-changes-to-replay-over-many-tables.md#the-peak) for no known reason, and the known issues said that the way back could lag by 20 s.

## The figures

These are from the three runs of [another trial](what-a-write-costs-mongodb.md), on 32 cores with four shards of one member and the repeated sweep off. PostgreSQL took 80,000 writes a second while it was live, and MongoDB 30,000.

| Seconds | Command | Pause |
|---|---|---|
| The first cutover | 3.2, 3.4, 3.3 | 0.51, 0.57, 0.50 |
| A rollback 8 s later | 2.4, 2.4, 2.0 | 0.75, 0.78, 0.68 |
| A second cutover at once, with its wait to be ready | 7.6, 6.5, 7.8, of which that wait was 4.9, 4.0, 5.1 | 0.61, 0.53, 0.60 |
| **A rollback at once** | **3.3, 3.7, 3.4** | 0.79, 0.76, 0.83 |

In the first 8 s after the cutover the way back lagged by 0.99, 0.94 and 1.02 s at p99. We found no run on real servers that showed 20 s then. The only such figure is of [a simulation that hung every lookup](a-rollback-from-a-slow-target.md).
No MongoDB here could take the whole peak, so the way back is untimed at that rate.

## Where the time goes

**The rollback misses its goal**, and no one step is the cause. This trace is from 12 cores of a busy machine, where the command took 6.2 s.

| Step | s |
|---|---|
| The leader and the workers describe the tables again, since the cutover has changed their grants, and the new feed reaches its first head | 1.8 |
| MongoDB is made ready to freeze | 0.5 |
| PostgreSQL is rehearsed under its new fence | 0.9 |
| The lookout opens its change streams | 0.5 |
| The pause | 1.7 |
| The look at the schema, with the source already live | 0.6 |

In one trace, the wait before a second cutover was first for the new feed's lag, and then for the watch of MongoDB's log to give its first proof. That watch has to compare the application's last writes there.

| Change | Outcome |
|---|---|
| The fence's look at the users lists collections by name, and fetches only the views' definitions | Built. MongoDB's search for risks fell from 0.25 to 0.82 s to 0.14 to 0.20, in one trace each. A rollback's pause has two such looks, and showed no gain |
| Both sides' risks are sought at once | Built. It takes the shorter of the two out of every rehearsal |
| Rehearse PostgreSQL as soon as a switch has ended | Not built. It could hide the third step behind the first, and adds load when there is most |
| Post the lookout beside the checks | Not built. The pause would have that much more log to read |
