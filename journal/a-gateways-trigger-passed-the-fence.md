# A gateway write's trigger changed a finished wave's closed table

**Found by** the tester of the operator's tools (a model).

**How it showed.** The first wave moved `acct`. A trigger on the second wave's `payment` debits it. A plain driver's insert was refused, but the gateway's was acknowledged: it read a stale balance and debited the closed table, on no record.

**Cause.** The guards exempt Tidemark's user and superusers, and the gateway logs in as Tidemark's user. Its own check covers only the tables that a request names.

**Fix.** The gateway's sessions carry a setting, and the guards exempt no session that has it. The guards of earlier waves are defined again when the state is upgraded.

The guard's error was at first taken for one that the application's trigger had raised, and answered as `invalid`. That also undid the retry of a read that waits for the close, which its test caught. The guard is now known by its hint.

**Tests.** `TestGatewaysTriggersReachNoClosedTable` and `TestUpgradeReachesTheGuardsOfEarlierWaves`.

**Cost.** None.
