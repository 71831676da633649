# The migration's state changes in one pure function

## The problem

The leader was one struct with 105 methods, and about twenty closures edited the state in place. Whether an edit was still valid when it
reached etcd was decided in each closure, beside the I/O that had led to it. Halts were stored as English, and an earlier version had decided
whether `finish` was safe by matching the start of that text. Two bugs came of this.

- **A job read "all tables" afresh at each step.** A table made while the first copy built its indexes joined the plan, which restarts every job.
  The copy job then closed the new table's gate, which it had never opened. The shard called that lost data, and the leader wiped and copied the whole shard.
- **The printed pause was that of the last attempt.** When the leader was killed in a switch, the next one gave the attempt up, the command was sent again,
  and a second attempt succeeded. In the simulation both sides were shut for 1.18 s, and `cutover` printed 19 ms.

## What was chosen

`migration.Apply(state, event)` returns the next state, and `records` can store nothing else. An event is a struct that carries the generation, job or attempt
under which it arose. A race is then a list of events, and its test is five lines with no goroutine. Halts have a cause and fields, and are put in words only when shown.
The leader's concerns are packages whose imports have no cycle, which forced one change: `repair` needs both the drift and the scrub, so it sits above them, in `leader`.

Apply copies the state by encoding and decoding it. A hand-written copy would be faster, and would silently share any map that is added later. Decisions are rare.

## How a job pins its tables

| Option | Why not |
|---|---|
| Store every table's name in the job | The state goes to each worker at each change. With 900 tables every job adds some 20 kB. Several places also ask "is this a whole copy?" |
| Leave out the tables that a later job names | The later job may end first, and the table then comes back to the earlier one |
| **Store on the table the first job that has it** | Chosen. It costs a number for each table that joined late. A job's set can then only shrink |

The first version changed only the job's steps, and failed 3 of the first 135 simulated seeds. A table that was copied again had left the first job's gates,
but its tasks had already been cut, and loaded into a gate that nobody had opened. The board now drops tasks by the same test, `State.Covers`.

## How the pause is timed

The state holds when the attempt began, and whoever carries it out adds its length to the request's pause. That compares two nodes' clocks, which nothing
else in Tidemark does. It only feeds a report. The command could have timed itself with one clock, but would have counted the checks before the freeze, which take
seconds. If the leader dies after the new side has opened, the figure is too long by the time that another node takes to notice.

## Old states

The stored state has version 2. A halt that is a string is read as one without a cause and keeps its words, and `live_loss` becomes its cause.
A table that a queued copy names is pinned to that job. The previous release refuses the new version by name.
