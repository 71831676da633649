# An orphan's key was written to the log

**Found by** the tester of the operator's tools (a model).

**How it showed.** A document whose parent was missing put its primary key in the leader's log, once a second. A switch that was given up over it put the key in the history, which etcd holds in clear.

**Cause.** The error that names orphans for the operator was logged like any other.

**Fix.** Package `private` marks users' data in an error. A node's log and the history print such an error without it, however it is wrapped. `status` and a refused command still name the key.

**Test.** `TestAnOrphansKeyStaysOutOfTheLogsAndTheHistory`.

**Cost.** None.
