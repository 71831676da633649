# A gateway that missed an `abort` served nothing

**Found by** the tester of the core (a model).

**How it showed.** A gateway was paused through an `abort`, and woke with no control node to ask. It answered `switching` for the tables of the live PostgreSQL. With the built-in pair it refused an earlier wave's live tables.

**Cause.** It still named the migration in each call. The source had no record of that any more, and the target had retired.

**Fix.** A target that has retired from the gateway's own migration proves the abort. The gateway then takes the view that the route would have given it, and the source's fence decides as before. A source with no record proves nothing alone, since it may have been restored.

**Test.** `TestAGatewayThatHasMissedAnAbortServesTheSource`, `TestAGatewayThatHasMissedALaterWavesAbortServesTheEarlierOne`.

**Cost.** A test of each refusal's kind. Served transactions do no more work.

A gateway that misses a `finish` or a `start` still waits for a control node. A retired row store does not show which migration retired it, so it is no such proof.
