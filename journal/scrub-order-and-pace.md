# The scrub: record, mend, then compare

## The order

A node reports damage until it is mended. Mending takes a sound replica's content
or, with none, accepts what is stored.

- **Compare, then mend** loses findings. The comparison may read a sound-looking
  replica, and the mend then accept another. A crash after the mend loses nothing,
  but nothing has compared what the mend left.
- **Mend, then compare** loses the finding in a crash between the two.
- **Record, mend, compare** was chosen. A job in the state names the ranges. It
  mends them and then compares, and it can be run again from its start. While it
  exists no switch commits.

A range means something only to the side that made it. So the job reads the
damaged ranges' rows on that side, and all the table's keys on the other, which
is the only way to name a removed row. That is far less than a sweep of the rows,
but it does grow with the table.

## The leader drives it

A scrub step moves no rows, so the leader calls the nodes itself, about ten times
a second each, and saves each node's place with its other progress. As workers'
tasks, steps would have held slots that the copy needs. Only the search for the
keys goes to workers.

## Damage on the live side

`repair` copies from the live side, so it would destroy the only good copy. A
warning was not enough: `verify --full` can list the key before the scrub has
reached it. So `repair` scrubs the live side itself whenever there is drift, and
refuses on an open finding. That costs one pass for each repair.

## The pace

The document store checks a collection in one snapshot, so damage can miss a pass
that is under way. Two passes and the search must fit in 10 minutes: hence 4.
Unpaced, on an otherwise idle machine, one node scrubbed 757 MB/s (row store) and
525 MB/s (document store) of 300 B rows, and 1,321 and 1,041 MB/s of 15 KB rows,
from memory. The least pace of 8 MiB/s is thus under 2% of a core. In the tests,
silent damage was named by key 2.9 and 3.7 s after the control node had been
killed and restarted, on a shared machine.

## The repeated sweep is not a job

Jobs block `ready`, and they should. So the repeated sweep lives only in the
saved progress. Its tasks name the side that they scan, not "live" or "standby",
and so survive a switch. Under traffic it raises suspects all the time, which had
two effects: a switch commits only with no suspect, so the sweep rests from the
moment that one is asked for; and "suspects have waited for long" now times the
oldest batch, not how long the queue has been non-empty.

A first attempt at the test changed PostgreSQL's publication to hide a write. The
connector noticed and halted the table. The test now writes as replay does.

## Foretelling the period

`check` said 51 s where `status` then gave 542 s. We expected a slow database, and a timed sample to close the gap. A trace of the budget
showed two other causes. A table that was never analysed was taken to have 40 rows a page, and had 185. And the pace
was applied between the throttle's lulls, so the sweep used 2.4 of its 4.2 MB/s, and could have used under a third. At that share a pass
paced for 4 minutes breaks the 10. Now 32 pages are counted, and the pace is a mean. With 1,000,000 rows the period went from 60 s to 39 s, against a foretold 35 s unhindered.

The sample stayed, for the size of a row and the speed of a scan. The target is empty at that time, so its lookups are a fixed multiple of the scan.
No one number can hold under traffic that `check` has not seen, so it gives a range.
