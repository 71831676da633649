# A replica that had lost a document stayed wrong in other collections

**Found by** the developers (models), who had written it down as a limit.

**How it showed.** One replica silently lost an account. It refused a payment that its peers applied. The scrub reported and mended the accounts, and that replica lacked the payment for good, with every checksum right.

**Cause.** Every replica runs each command against its own bytes, and a scrub compares a replica only with itself.

**Fix.** A mend ends by taking the sound replica's sum of every collection, at the same point of the log. The next scrub then reports each collection that has come to differ, which is mended and compared with the other side in turn.

**Test.** `TestWhatFollowedFromALostDocumentIsReportedAndMended`, on each replica.

What such a replica answers while it leads is in [another entry](a-refusal-that-the-peers-did-not-share.md).
