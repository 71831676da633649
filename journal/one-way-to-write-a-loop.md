# One way to write a loop

## The problem

The leader polled in 31 loops behind six wrappers: `Every`, `EveryLong`, `EveryOn`, `repeat`, `whileUnopened` and `watch`, beside several bare `for` loops with a sleep.
Each had its own answer to four questions: how long a round may take, how long to pause after a failure, whether the tests' barrier waits for it, and what to do while one side does not open.
A new check got a new goroutine, and copied whichever wrapper was nearest.

## The options

| Option | Outcome |
|---|---|
| One loop for everything | Not built. A look at a dead side hangs for 30 s, and would hold up the eviction of a dead process's locks, which is promised within 2 s |
| Join the duties' functions, at the shortest of their periods | Not built. The schema would be read every second instead of every third, and the status would lose the name of the check that fails |
| A loop is a list of chores, each with its own period, name, limit and needs | Chosen |

## The choice

`Term.Loop` takes chores, and does each when it is due. The four questions are fields of `duty.Chore`. Chores share a loop only if they would wait for the same thing anyway:
the schema's three checks take one lock, attendance and the engines' marks need only etcd, and handing out work and the forecast need nothing.

A duty that must go on while the other side does not open used to have a second goroutine. The loop now opens that side by itself.
The obvious form of this is wrong. If such a chore asks for both sides like any other, it queues behind every other loop's try to open them, at 15 s each.
So it leaves the queue as soon as any try has failed, which `TestAChoreOfOneSideGoesOnWhileTheOtherDoesNotOpen` holds.

| Step | Loops |
|---|---|
| Before | 31 |
| Chores, and merging all but the watches of fences and history | 23 |
| The warden's one loop a side | 19 |

The scrub adds one for each node that it reads, while a migration runs. Every control node, leading or not, has three more: it reads the state, says that it is there, and oversees switches.
`TestALeaderRunsFewLoops` holds the limit, and the linter forbids sleeps and tickers under `control/`. Those that are left each say why.
The limit was 20, and became 23 with duties that must not wait behind another: closing a former primary, ending abandoned transactions on each side apart, and asking every node for lost rows.

## What it costs, and what was left

A chore that hangs holds up the others of its loop until its limit. The aim was 17 loops. That would have put each side's cap on its log in the loop that fences new users twice a second,
where a slow look at the log would have delayed the fence, so those stay apart.

Sleeps inside a duty had also hidden from the barrier, which waited out the governor's second between samples. Those pauses are now the loop's, and the barrier cuts them short.
