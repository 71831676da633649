# `up` stopped every node after a restore of the row store

**Found by** the tester of the operator's tools (a model).

**How it showed.** With the row store put back to a backup, `up` waited two minutes and stopped the cluster, so `accept-loss` had nobody to ask.

**Cause.** `up` waited for the gateways to list their tables, which they rightly refuse until the loss is accepted.

**Fix.** While `status` names something that is not served, `up` asks only that the gateways run, and prints what is not served.

**Test.** `TestUpLeavesAClusterOnWhichALossCanBeAccepted`.

**Cost.** None.
