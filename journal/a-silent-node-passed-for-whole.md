# A node that did not answer was taken to have lost nothing

**Found by** the developers, who had written it down as a limit.

**Cause.** A switch and `finish` ask each built-in node that has no replica whether a damaged file has cost it rows. One that failed, or took over 1 s, was passed over. A node is silent just when it is rebuilding its folder.

**Fix.** The side that is to serve must answer, within 10 s. The side that a switch leaves need not, since the other has its rows.

**Test.** `TestASilentNodeIsPassedOverOnlyOnTheSideThatASwitchLeaves`, on a stand-in node. It was not shown on a cluster.

**Cost.** A switch to a side with a lone node that is down is refused after 10 s.
