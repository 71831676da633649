# The row store served a damaged row

**Found by** the tester of the leads (a model).

**How it showed.** A get returned a silently damaged balance. The application put the row back, which gave it a good sum, and replay overwrote the target's good copy. Nothing was ever reported.

**Cause.** Only reads for an update were checked against their sums. [The earlier fix](an-update-hid-damage-in-the-row-store.md) had left plain gets out for their cost.

**Fix.** Every read for the application is checked, refused if it is damaged, and noted for the scrub. The flag that told the two kinds apart is gone.

**The first try broke a way on.** After `abort`, `repair --accept-damage` left the lost keys refused, since their sums had outlived them and no scrub ran any more. `TestLostRowsCanBeAcceptedAfterTheMigration` caught it. That command now scrubs the nodes too.

**The second try ended too soon.** With no sound copy, mending gave the damaged row a good sum within seconds, and it was served from then on. Mending now puts a brand in the sum's place, which matches no row.
A write replaces the brand, and so does `repair --accept-damage`. The brand names the migration that was told, so that one is not told at every pass, and a later one is. Rows that lost only their sums to a damaged file get new ones as the node replaces its files.

**The document store had the same bug.** A shard of one replica served a document that failed its checksum. It now refuses it, and brands it likewise: `TestLoneShardRefusesADamagedDocumentUntilItIsWrittenOrAccepted`.

**Three replicas with the same damage confirmed one another.** Having each refuse what it holds damaged was not built: two would then refuse a transfer that the third commits, and the mend would spread half of it.
The leader now reads a command's keys before it logs it, and names the damaged ones in the command, so all three refuse alike. If both peers answer and one has them sound, it gives up the lead instead.
Brands then decide nothing by themselves, so three replicas get them too. `TestDocumentThatIsDamagedOnAllThreeStaysRefusedUntilItIsAccepted` and `TestDamageOnEveryDocumentReplicaIsRefusedAndListedWhileOneIsDown` show it.
That read used to overlap with the commit, and now adds to a write's latency. A follower of an earlier release ignores the names.

**One case stayed open** [until later](a-document-that-vanished-everywhere.md), in `TestDamageThatNoPeerContradictsIsNotServed`. A document that has vanished from every replica leaves nothing under its key, and reads as absent.
A second key for each document that is written was built, and tried on the real programs with one replica. It refused a document that was inserted after the cutover and then removed, but a copied one still read as absent.
Copied documents lie in pages, with no key of their own, and a removal there looks like a delete. Covering them takes a second record of every page and delete, in a new format that mends, wipes and acceptance keep too. So a fix is possible, and this one was dropped.

**Tests.** `TestReadOfADamagedRowIsRefusedAndLeavesTheDamageVisible` and `TestDamagedRowStaysRefusedUntilItIsWrittenOrAccepted`.

**Cost.** One more point read for each row that a get fetches from the row store. A damaged key is `unavailable` until someone acts. Accepting reads a node's sums once.
