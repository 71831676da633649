# How the load generator knows what a row may hold

The generator has to judge 400,000 reads a second as they return, with thousands of writes under way on one key, some
of them never answered, and with no memory for the rows that it has not written.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Trouble |
|---|---|
| Record every call, and search for a linearization afterwards | Memory follows the calls, and the search is exponential in the writes under way on a hot key. |
| One write at a time on every key | Exact, but a key then takes one write a round trip, and is never hot. |
| Make a row a function of its key and version | A transfer needs opposite amounts in two rows, which two such functions do not give. |
| Two kinds of key | Chosen. |

A hot key takes only identical adds, so their number fixes the row in any order, and a read must show a number between
those acknowledged before it began and those sent before it ended. Any other key has one write under way at most, and a
linked list of its states. A read holds the state that was current when it began, and may see that or a later one. The
garbage collector drops the rest. A key at rest is one map entry with no pointers.

The price: hot keys are never deleted or overwritten, and no two different writes race on one key.

## What went wrong

- **An unknown add could hide a lost one.** The first check on a hot key was the count alone. The test that drops one
  add in a burst found nothing, once, on an overloaded machine. That run did not print its totals; the likely cause is an
  add that timed out and was applied, which makes up the count. Replies must now show distinct versions, at one bit an
  add, and a scripted history tests that case. The dropped add now comes after the burst has been settled.
- **`bench | head` left a cluster running.** SIGPIPE ended the command before it stopped its nodes.
- **The throttle made the demo slow.** On two busy cores it stretched the copy of 200,000 rows to 17 s, and the demo to
  44 s. With the throttle off and 100,000 rows the demo took 11 s.

## Cost

All on a 32-core machine shared with other work, at load averages of 45 to 80. A first profile put a third of the
generator's time in garbage collection, so keys are now built on the stack and the process keeps a ballast. Against a
store that costs nothing, the generator and the client then took about 10 µs a transaction, which would be five cores at
the peak. That run achieved 24,000 writes and 152,000 reads a second while starved of CPU, so it does not show that one
process reaches the peak.
