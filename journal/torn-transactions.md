# A refused row's transaction is looked for in the target's log

**The problem.** When the source refuses one row of a payment, replay sets that key aside and applies the others. `stranded` listed the row alone, so the operator could not tell which account had been credited.

| Option | Outcome |
|---|---|
| The spool keeps the parcels of refused rows | Not built. The other writes can lie in earlier parcels and in other streams, which are trimmed before the refusal is known. Trimming would have to go by stamps across all streams. This is the design that would always work, and it changes the path of every write |
| The suspect carries the refused write's stamp, and the log is read from there | Not built. A stamp is a position only on MongoDB, and each folding of a batch and merging of suspects would have to keep the earliest |
| Read from where the lanes stood a little before the refusal | Not built. Nothing shows that no write of the transaction lies earlier, so a part could be listed as the whole |
| **Read the log from the cutover, once the source is open** | Chosen. It is exact or says nothing, and costs a migration with no refused row nothing |

The log is read twice: for the refused writes, and for all that shares their transactions. The first plan was to take each key's last write. But two payments in a row can be refused, and the last write may only set a note.
So the pause reads the source's row, and a write counts if it gave some column another value, and no later write gave that column the source's.

**The cost.** It needs the log since the cutover, and gets a minute. That covers a regret soon after a cutover, and not a busy day on the target. How fast it reads was not measured.
The simulation's store trims its log at once, which is how the case with no log got its test.
