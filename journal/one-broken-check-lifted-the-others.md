# A row that broke one check was held to none

**Found by** the tester who followed up the journal's leads (a model). The tester of the gateway (a model) found the marker's hole.

**How it showed.** An old row broke a `NOT VALID` check. After the cutover its balance went to -95 past a valid check, by a driver and through the gateway, also after `finish`.
Any document passed everything too if it had a field named `_tidemark`.

**Cause.** Two exemptions that were made for Tidemark's own writes applied to everyone: the moderate level, for the fills of new columns, and a branch for the copy's markers.

**Fix.** Tidemark's own writes bypass the validator, so it is strict and has no such branch. Fills and `set-aside` now bypass it too. As on PostgreSQL, an update of an old row must mend it.
The leader replaces an earlier release's validator within seconds on a live side, and otherwise at the next cutover or `finish`.

**The strict level alone would have stopped payments.** When a column with a default gets a unique index, its field becomes required before the documents that lack it are filled in, and none of those could be updated meanwhile.
Keeping the moderate level for that time would have kept the bug for it. So the field is required only after the filling, and a second pass fills what came during the first.

**It still stopped some.** The tester of this fix (a model) added a unique index, and changed a generated column's expression, while MongoDB was live. Sound documents broke the new rule, and took no payment.
Going back to the moderate level for such a collection brought the bug back with it. So every late rule now takes the fill's path: it joins the validator after a pass over the documents.
That pass gives a generated column its new value. It respells nothing, since a driver's queries tell spellings apart: `status` names the first document, and the rule waits until all are mended.
The tester of this fix (a model) found that an expression which MongoDB cannot compute, such as one that rounds, left the old values in silence. `recopy` now compares that column as it does a converted one, and refuses (`TestNewExpressionThatMongoDBCannotComputeIsRefused`). A null stays null either way.
Which rules are late is read from the validator, so a shutter now keeps it beside itself. Otherwise a rollback that was given up brought them all in at once.

**A domain's `NOT VALID` check** froze old rows too, since PostgreSQL judges a domain only when its column is set. A validator cannot see what an update has set.
To leave the check out would let new bad values in. As a late rule it did so for as long as one old row stayed, which the tester of this fix (a model) showed.
Next a cutover searched for 3 s and was refused over such a row. That missed rows in a large table, `status` said ready meanwhile, and a later check still froze them.

The validator now lists those rows, and spares each while it has its old value. It lists hashes of key and value, since MongoDB's refusal quotes the validator to a user who may only write.
The leader searches in the background, and `status` and the cutover wait for that. The way back no longer sets such a column to the value that it has, which PostgreSQL would judge again (`TestDomainsCheckThatIsNotValidStopsNoPayment`).
That costs a scan of such a table for each copy, switch, new plan and new leader.
The tester of this fix (a model) found two faults in it. A cast to the domain halted the way back where Tidemark's user may not use its schema, so the new value now takes its type from the row.
And a mended row stayed listed, and took its old value again. The listed rows are now looked at again before a cutover and `finish`, and every 5 s. A row that is mended after `finish` stays listed.
What is left: a later check freezes its old rows until the scan ends, and [the list has a limit](a-restore-dropped-old-rows.md).

**Cost.** That second pass. A document that an earlier validator let in, or that a later rule refuses, takes only an update that mends it, or a delete.
A migration that has accepted `no_bypass` is strict too, so its fills wait until a document that breaks the validator is mended. It lets through a document that has nothing but a mark.

**Test.** `TestEveryUpdateMeetsTheWholeValidator`.
