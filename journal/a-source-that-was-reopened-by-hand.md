# A source that was reopened by hand stayed open, and `recopy` was advised

**Found by** a reviewer (a model), from reading. A run then showed more.

**How it showed.** After a cutover MongoDB was killed, and PostgreSQL reopened with the SQL that the manual gives for after `finish`. The migration halted with "the source has lost data; run `tidemark recopy`".
When MongoDB came back, both sides took writes for good: closing the source failed with "a publication named tidemark exists, and no migration made it". No write was on record, and `recopy` was accepted and then never ended.

**Wrong guess.** That the source was closed again, as a restored one is, and only the advice was wrong. Dropping the schema leaves the publication and the slot, which no restore does.

**Fix.**

1. The source takes its publication back if this migration's slot is there. The slot then still has every write of the outage.
2. No worker runs during a halt, so the leader reads the source's log itself, each second, and records those writes as foreign.
3. `recopy` first closes the source and reads its log to the end. It refuses while a write awaits `dismiss`.
4. The halt's text gives that order.

| Not chosen | Why |
|---|---|
| Closing the source at once | While MongoDB is dead it is the only side that serves. And a source has no fence after a later `finish` either, so the target has to bear the record out first |
| Closing the target when it returns | It has acknowledged writes that the source lacks. Choosing the source is a rollback without the target, which needs a spool and a list of stranded writes |
| Dropping the publication and making it again | The slot reads it as of each commit, so the writes in between would be lost |

**Left.** Between MongoDB's return and the closing, about 2 s, both sides take writes. All of the source's are on record. If the slot has gone too, the publication has to be dropped by hand, and the error says so.

**Test.** `TestSourceThatIsReopenedByHandHasItsWritesOnRecord`.

**What a tester (a model) found.** With a user who is no superuser, and a client that wrote throughout MongoDB's return, all 77 of that client's acknowledged writes in two runs were on record, as were writes to a partition that was made in the outage.
If a column is added during the outage, that table's writes are listed a second time after `recopy`, and need another `dismiss`. The reset reads the same stretch under the new definition, and a write is known by a hash of its values.
Knowing it by its position would pass over a write in another history, and so would carrying the search's position across the `recopy`. It was left at first, but a second list invites making a payment twice.
Now a write of PostgreSQL's is known by its position together with its commit's time, which no other history shares. One of over 24 MiB still goes by its values. Test: `TestWritesOfAnOutageAreListedOnceThoughAColumnWasAddedInIt`.
