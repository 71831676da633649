# `repair` passed over a node that was down

**Found by** the tester of the built-in engines (a model).

**How it showed.** A damaged live node was down for 2 s. `repair` copied its damage over the only good copy, and exited 0.

**Cause.** The scrub before a repair passed over a node that did not answer, since it "cannot be read either". But the repair waits until it can.

**Fix.** The scrub is tried for 15 s, and `repair` then refuses. `--accept-damage` goes ahead, and the rows are kept either way.

**Test.** `TestRepairDoesNotPassOverALiveNodeThatIsDown`.

**Cost.** With a replica of the mismatched keys down for good, `repair` needs the flag.
