# A payment with a soft delete was `invalid` when it was sent again

**Found by** the tester of the fixes to PostgreSQL's fence (a model). No release had it.

**What was built.** A row could stay after a delete only as a new version, so that [a delete which did nothing](a-skipped-delete-was-acknowledged.md) was refused.

**How it showed.** A payment deleted a hold and inserted its id. The hold's trigger sets `gone` where it is null. The payment committed, and its resend got `invalid` in place of `exists`.

**Cause.** The second time, the trigger had nothing to update.

**First fix.** A row that a trigger or a rule may have kept is the delete's result again, changed or not. Such a trigger and one that only skips leave the same: no row deleted, and none updated.
Putting the refusal off until after the insert would mend the payment, and still refuse a lone delete that is sent twice.

That acknowledged a delete which a trigger only skips. So the refusal came back, once the gateway [looked for the id itself](a-resend-with-its-id-last.md).

**Test.** `TestResendHearsThatItsIDExistsWhereverThatComes`.
