# A replica that had lost a document stayed wrong in other collections

**Found by** the developers (models), who had written it down as a limit.

**How it showed.** One replica silently lost an account. It refused a payment that its peers applied. The scrub reported and mended the accounts, and that replica lacked the payment for good, with every checksum right.

**Cause.** Every replica runs each command against its own bytes, and a scrub compares a replica only with itself.

**Fix.** A mend ends by taking the sound replica's sum of every collection, at the same point of the log. The next scrub then reports each collection that has come to differ, which is mended and compared with the other side in turn.

**Test.** `TestWhatFollowedFromALostDocumentIsReportedAndMended`, on each replica.

**Still open.** Until the scrub has found the loss, a leader that has it answers from its own bytes. It can refuse a write that its peers apply: `TestLeaderThatHasLostADocumentRefusesNothingThatItsPeersApply`, expected to fail.
Nothing on that replica tells a lost document from one that never was. Only a second replica's answer to every miss could, and that was not built.
Pebble's and the pages' checksums stop a replica that reads rotten bytes, so this takes damage that gets past them.
