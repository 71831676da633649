# A call right after a restart of PostgreSQL failed on a connection that had ended

**Found by** a developer who read the tests on real databases for races (a model), after CI had met it in `finish`.

**How it showed.** Within a second of a restart or of `pg_terminate_backend`, a call failed with `terminating connection due to administrator command`, though the server was up.
Some reads of the commands try again, and others do not, such as the checks before a switch. It was shown in the connector. Sixteen commands that were run right after their sessions had been ended all passed, on a busy machine.

**Cause.** A pool tries a connection only once it has been idle for a second, and a restart can take less.

**Fix.** A pool also tries a connection that has anything to read, as one has that the server has closed. A machine that loses power closes nothing, so the reads that try again still do.

**Test.** `TestSessionsThatTheServerHasJustEndedFailNoCall`.

**Cost.** One system call, which does not wait, each time a connection is taken from a pool, also in the gateway and in replay. It was not measured.
