# One way to refuse a setup that could go wrong

About a dozen open bugs had no fix, only a setup that can be recognised beforehand: a standby out of reach, a sequence that no column explains, a user whom no role stops. Earlier attempts refused each in its own place, at `start` only, so one that arose later went through.

Each side now lists its *risks*, each with a name. `check` and `start` refuse those that `accept_lost` lacks. The rehearsal of the way back, which already ran every 5 s and just before each switch, looks for them again, and `waive` accepts one later. No loop or flag was added.

- A risk blocks only a cutover. A rollback is what people do when things have gone wrong, and must not wait for a signature.
- The side lists all of its risks, and the core takes the accepted ones away. So `waive` can tell a real name from a misspelled one.
- The blocker counts as passing, and is looked at every second while it stands. As a lasting one, it would have refused a cutover for up to 5 s after its cause was removed.
- A look that fails is a failed rehearsal, and so blocks the switch.

**Test.** `TestRiskBlocksAStartAndACutoverUntilItIsAcceptedButNoRollback`, in the simulation.

## Ordinary setups that were refused

The opposite mistake was mended beside it. libpq's URL options, such as `keepalives`, went to the server as settings, and are now obeyed, passed over if harmless, or refused by name. A foreign key that is `NOT ENFORCED`, or leads to an extension's table such as `spatial_ref_sys`, no longer has to be migrated with its other end.
A managed service's administrator, who cannot give up `pg_read_all_data`, is trusted with `COPY … TO` as a superuser is. A pooler is named as the cause of a failure to connect; the words were taken from a run against PgBouncer 1.18.
