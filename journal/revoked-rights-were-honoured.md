# A gateway that could not read MongoDB's users honoured revoked rights

**Found by** the developers (models), as a known gap of [the gateway's check of rights](gateway-rights.md).

**How it showed.** While its readings failed or hung, a gateway went by the last rights for a minute. A right that was revoked through another router still worked there.

**Cause.** That minute was meant to carry it through an election of the config servers, which it cannot tell from being cut off.

**Fix.** No transaction is judged by rights that were read over 5 s before it reached the side. It waits for a reading, and is otherwise refused as `unavailable`, which is retryable.
A reading that hangs is joined by another after 1 s, where that was 5 s. Measured with three config servers and the tests' election timeout of 2 s:

| Fault | Readings |
|---|---|
| The primary is killed | The next one is answered at once |
| The primary is frozen | The one that was sent to it hangs for 30 s. One that began 5 s later was answered at once |
| All are killed | They fail after up to 15 s |

An idle gateway's ping no longer reads the rights, since they would mostly be too old to use.

**Tests.** `TestGatewayThatCannotReadRightsHonoursNoRevokedOne`, which replaces the test that demanded the minute, and `TestGatewayGivesOnlyRetryableRefusalsWhileTheConfigServersFailOver`.

**Cost.** When the config servers' primary is frozen or cut off, a gateway stops serving MongoDB after about 4 s, until there is a new one. MongoDB's default election timeout is 10 s. With no config server it serves nothing.
