# Opening MongoDB was a long chain of calls

**Found by** the tester of links (a model).

**How it showed.** The round trip to MongoDB grew to 300 ms in a rollback. That was given up in time, and the application was still refused for 7 s.

**Cause.** The opening made about 15 calls in turn. It looked at the block and the shutters twice, and began on the roles only then.

**Fix.** It stores the fence, and then lifts the block and the shutters while it makes the roles. That is six round trips. Only under `fence: gateway`, where drivers go by the stored fence, does the lifting come first.

**Cost.** A gateway's write can meet a shutter that is about to go, and is held for that moment.

**What is left.** Six round trips fit into the 2.5 s after a switch is given up only if each takes under 400 ms.

**Test.** `TestRollbackThatIsGivenUpReopensInFewRoundTrips`.
