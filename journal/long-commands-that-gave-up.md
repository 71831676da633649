# Long commands gave up on healthy control nodes

**Found by** the tester of slow links (a model).

**How it showed.** From 200 ms away, every call over 1.5 s failed. A command that had been sent on to the leader gave up the moment that died.

**Cause.** A probe was cut off after 500 ms, which closed the connection that it was still making. And the 5 s in which a call looks for a leader ran from its first redirection.

**Fix.** Probes overlap and run to their end, so a late answer counts. A silent node is left as soon as before. The search begins anew when a node that held the call is lost, up to three times.

**Test.** `TestLongCallToADistantNodeIsAnswered` and `TestLongCallThatWasSentOnOutlivesItsLeader`.
