# A payment that was applied and sent again heard that it was declined

**Found by** the tester of the clients' records (a model).

**How it showed.** A payment took 80 from a balance of 100 under a check, and then inserted its id. Its resend got `invalid` on both sides, where the manual promises `exists`.

**Cause.** A side names the first op that fails, and the debit now did. So could an `add` that overflows, or an `update` of a row that the payment had deleted.

**Fix.** After such a refusal the gateway reads the rows that the transaction inserts. If one is there, it answers `exists`. Asking for all missed a payment whose outbox row had been relayed. That is one place for all four engines. Asking for the id to come first would only have narrowed the promise.

**Cost.** One read for a refused transaction that has an insert after its first op. A user who may not read those rows gets the first refusal.

**Test.** `TestResendHearsThatItsIDExistsWhereverThatComes`.
