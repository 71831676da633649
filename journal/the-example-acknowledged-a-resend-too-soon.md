# The example acknowledged a resent transfer that the standby lacked

**Found by** the tester of the gateway (a model).

**How it showed.** PostgreSQL's synchronous standby was cut off, and promoted after the primary died. It lacked 8 transfers that the example had printed.

**Cause.** A commit that waits for the standby becomes visible when its client gives up. The next try found the id and wrote nothing, and a transaction that writes nothing waits for nobody.

**Fix.** That try locks the transfer's row. A lock is a write to the log, so the commit waits. An update would also have done it, but would have been replayed.

**The same mistake elsewhere.** The gateway already waits for the standby before it answers from such a row (`replicated.go`). On MongoDB a commit that changes nothing still waits for its write concern.

**Test.** `TestExampleAcknowledgesNoResentTransferThatTheSynchronousStandbyLacks`.

**Cost.** One more statement for a transfer that is sent twice.
