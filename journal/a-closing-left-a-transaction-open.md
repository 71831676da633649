# A closing that was cut off left a transaction open on a restored source

**Suspected by** a developer (a model), from the code.

**How it showed.** After a cutover PostgreSQL went back to a backup in which it was open, and the application began a transaction. The leader stored the standby's fence, and was killed before it had ended that transaction.
The next leader left it alone, and it committed on the closed side 15 s later.

**Cause.** A fence is stored first, and what it forbids is ended afterwards. A switch is on record, so any leader repeats it. But for a restored side only the fence said that there was work to do.

**Fix.** A side that is open goes to standby through `Closed`, as in a switch, and its transactions are ended there. A closing that is cut off leaves a fence that is behind the record, so the next leader repeats it.
MongoDB already stores how far its closing has come.

**Not chosen.** Having the keeper of a closed side end such sessions. It cannot tell them from an owner's change of schema.

**Test.** `TestClosingOfARestoredSourceEndsItsTransactionsThoughTheLeaderChanges`.

**Cost.** Two more small queries as PostgreSQL becomes the standby. A transaction that Tidemark cannot end now keeps the closing unfinished, and is named in `status`.
