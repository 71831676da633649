# Working transactions were evicted

**Found by** the testers of clients' histories and of slow links, each (a model).

**How it showed.** A rollback from shards gave payments `outcome_unknown` with no fault. Over 40 Mbit/s, a write of 8 MB was refused at every try.

**Cause.** `Evict` ends a transaction on which no server works. One that has prepared and waits for its coordinator looks so, and so does one whose next command is on its way.

**Fix.** A prepared transaction is not evicted. A kill can still meet a commit that has yet to prepare, so an interrupted commit is asked again. A gateway's transaction that failed after a second or more is run again under a session id that earns it 5 s. A switch gives it no longer than others.

**Cost.** Such a write is sent twice, and a gateway that dies in the second try holds its documents for 5 s.

**What is left.** Replay's transactions get no more time.

**Test.** `TestCommitUnderWayIsAnsweredThoughOthersAreEvicted` and `TestWriteThatIsLongOnItsWayGetsThrough`.
