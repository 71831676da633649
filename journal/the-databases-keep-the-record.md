# Both databases keep a copy of the record

**The problem.** Control nodes whose disks were put back had to work out what they had lost. They made the plan again from PostgreSQL's tables, and [tried each choice of fields](a-plan-that-cannot-be-made-again.md) on a sample of documents, since nothing said whether a rename came before the cutover or after it.
Four known bugs came from that: an empty table or a swap of names got the wrong fields, a lost column could not be had while PostgreSQL was down, a later migration could not be ended, and it could be taken for a loss of data.

**The choice.** The leader stores a *deposit* on each side: the plan and the state, sealed with the cluster's secret, with no passwords. A record that finds a later one takes its place. The sampling and the replanning after `finish` are deleted.

| Question | Answer, and what was turned down |
|---|---|
| Before the revision is stored in etcd, or after? | After, so that a later deposit proves that the record went back. One that was written ahead may be of a revision that was never stored, and a deposed leader's could replace the true one of the same number |
| What about the 2 s between the two? | A cutover and `finish` wait for the target's deposit. So a revision that no deposit has was made with the present side live, and following PostgreSQL's tables again gives the same fields. That is why `regainByTarget` stays |
| Which is later? | The revision that the sides hear of, then the quiet revisions, then the end. The revision alone failed on paper: a record may lose quiet revisions without harm, and then uses their numbers again |
| One slot, or one for each migration? | One for each. A single slot needs an order between migrations, which only a clock could give, and two clusters may use one database in turn. A later migration names the earlier ones, which orders them |
| Why sealed? | Any writer of a live MongoDB can edit it, and any user of PostgreSQL can read it. An edited plan would have the gateway serve other collections. One document of another shape there used to fail every read of them, and is now passed over |
| Take the passwords too? | No: they would be in every dump. So a later migration is taken by itself only if it logs in as the record does. For any other, `status` and `finish` ask for its file, which `passwords` takes. Trying the record's own URLs in their place was turned down: another user may own PostgreSQL's state |
| Does a record that has missed `finish` end by itself? | No. It halts as before, and `finish` makes its checks. A record that had ended already goes straight to the later end, since a halt would stop the gateways |
| A new capability? | No. The three sides that can say what they hold are the three that keep deposits. The row store keeps none |

**What it gives up.** MongoDB keeps one small collection after the end. An earlier release left no deposit, so disks from before its cutover cannot be mended. `finish` refuses those unless told to go ahead, where it used to guess.

**Cost.** One read and one write of each side for each revision, one read for each new leader, and one write before a cutover and at the end. None in between.

**Not done.** With every control disk lost, nothing knows the databases' URLs, and a deposit has no cursors or drift, so there is still no way back.

**Tests.** `TestRecordThatHasMissedARenameInAnEmptyTableReadsTheNewField`, `TestRecordThatHasMissedTheFinishServesWithoutTheSource` and `TestRecordOfAnEarlierMigrationNamesTheSideThatIsLive` failed before. `TestRestoresAcrossWaves` now demands the latest migration after each restore of the control nodes.
