# A resent payment was told `exists` for a commit that no standby had

**Found by** the tester of clients' records (a model).

**How it showed.** PostgreSQL's primary lost its link to its synchronous standby. A payment got `outcome_unknown`, and its resend `exists`, which means "it was applied".
The standby was then promoted, and the payment was on neither side.

**Cause.** When the gateway's time runs out, the driver cancels the commit's wait for the standby, and PostgreSQL makes the commit visible.
The resend met the row and rolled back, so nothing waited for the standby. A `get`, a `not_found`, a unique index's refusal and a delete of nothing had the same gap.

**Fix.** While `synchronous_standby_names` is set, each of the gateway's transactions logs an empty message, so that its commit waits even if it wrote nothing.
A refusal that rests on rows is followed by such a commit on the same connection. If that does not end, the answer is `unavailable`.

**What was rejected.** Never cancelling a commit. A restart of the primary or a broken connection makes it visible all the same, and each abandoned commit would keep a connection.

**Test.** `TestNoAnswerRestsOnACommitThatTheStandbyLacks`.

**Cost.** Each transaction has one more statement, in the same round trip. With a synchronous standby, the gateway's reads and refusals take as long as a write, and stop while that standby is away.
