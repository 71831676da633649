# Stopping the control nodes in a switch left both sides closed

**Found by** the tester of the operator's tools (a model).

**How it showed.** `down` during a cutover exited 0, and neither database took writes until the next `up`.

**Cause.** A control node ended at once on `SIGTERM`, and left the attempt to the others, which were ending too.

**Fix.** It goes on for up to 6 s while a switch is under way, and warns if that was not enough. `down` stops the control nodes before the rest.

**Cost.** A node that has no majority takes 1 s longer to stop.

**Test.** `TestDownInASwitchLeavesASideOpen`. A first test, on the built-in engines, passed without the fix, since the switch ended before the signals came.
