# The lag went on rising after a failover that lost nothing

**Found by** rerunning the script of [another bug](exists-for-a-payment-that-no-standby-had.md) after its fix.

**How it showed.** PostgreSQL's primary was cut off from its synchronous standby, which was then promoted. Replay had all that the new primary had, yet the lag rose for minutes, and blocked the cutover.

**Cause.** The lag is the age of the oldest head that replay has not reached. The old primary's last heads lay past the end of the new one's log. The other fix made that stretch longer, so that one write no longer passed it.

**Fix.** A head that is before earlier ones takes their place.

**Test.** `TestGaugeAwaitsNoHeadThatAFailoverTookAway`.

**Cost.** None.
