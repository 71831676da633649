# A test took a read of a transfer as proof that it was settled

**Found by** a run of the whole suite on a loaded machine.

**How it showed.** `TestShardThatIsPutBackToTheMiddleOfATransferIsNotServed` waited a minute for the gateway's mark to reach the restarted shard's epoch.

**Cause.** The test, and not the system. A read takes a transfer's effects once the command that settles it is on its way. The test then asked the shard for its epoch, and got that of the new leader's empty entry.
The gateway's mark was one entry later, as it should be. Holding each such command back from the log for 200 ms gave the same failure.

**Fix.** The test waits until the shard has no intent. It also cuts the shards apart until the backup is taken, since after 3 s the shard would settle the transfer by itself.
