# The log's reader left the standby, and replay stood still

**Found by** a developer (a model), in [the runs at the peak](the-peak-on-separate-machines.md). In one the standby ended the reader for a conflict with recovery, and in two the reader left it for a lag of a second.
Each time replay stopped for about 6 s, which we put down to the primary reading the log again from its slot's restart point.

## The conflict

**Cause.** The primary's slot is meant to keep the catalog rows that the standby's slot claims. A slot takes up a record of running transactions only when no earlier one awaits its release, and passes over the others for good.
But a skip of the primary's slot reads the log again, and takes up every record that is already confirmed. So after two skips the primary can claim less than the standby, and the next pruning of a catalog ends the standby's slot.
It needs only two such records within replay's lag. [An earlier entry](postgres-decoding-on-a-standby.md) guessed at this.

| Option | Verdict |
|---|---|
| Skip only to the standby's restart point | Not built. A fall back would have up to 30 s more of the log to read |
| **Skip once for each move of the standby slot's `catalog_xmin`** | Chosen. One skip takes up no record later than the one that moved it. If it stands still for a minute, the primary skips all the same, so the conflict can still come under a lag that long |

**Test.** `TestPrimaryKeepsTheCatalogRowsThatAStandbysSlotClaims` failed without the fix, with the error of the run: "canceling statement due to conflict with recovery".
Its first two forms passed by mistake. In one the last record lay exactly at the released position. In the other the catalog's rows were made and deleted in one transaction, and such rows conflict with nothing.

## The lag

Leaving a standby that was 1 s behind cost 6 s. It now gets as much longer as the primary would need to read what its slot keeps, at 128 MiB a second, and at most 6 s more.
That rate is inferred from the stall, and was not measured. With little log the limit is still 1 s. The cost is that a standby which has stopped for good is given up later.
`TestStandbyIsGivenUpForALongLagOrALastingOne` has the new cases. Neither change was run at the peak.
