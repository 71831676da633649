# Leaders that could not work led on

**Found by** the testers of histories and of links (models).

Three leaders took a heartbeat for health. Each now gives way when its work fails, and only to a node that has shown that it can do better. So an outage for all moves nothing.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The leading control node lost its link to PostgreSQL, and refused every rollback | Its pulse needed only etcd | It reads every fence each second. After 8 s of failures its pulse says so, and a node that then reads them for 6 s takes over | `TestLeaderGivesWayOnlyIfAnotherNodeReachesTheSideThatItHasLost` |
| What etcd's leader sent came 1.5 s late in a cutover, and both sides stayed closed | Raft counts only the gaps between heartbeats, and every call is given up after 1 s | A member whose leader twice takes over 500 ms to answer a probe, while another member is prompt, ignores it until another is elected | `TestControlNodesAnswerWhileOneOfThemIsSlow` |
| The row store's leader lost its links to storage, and refused every insert | It needed only its peers' votes | After a failed fetch it probes that group, has a peer do so, and probes again. It falls silent if only the peer is answered | `TestLeaderThatIsCutOffFromStorageGivesWay` |

The tester of these fixes (a model) found two more inputs. A leader now reads the fences during `abort` and `finish` too. And a primary that [waits for its first report](restores-that-leave-no-trace.md) made no fetch, so it never looked:
`TestLeaderThatNoStorageNodeHasReachedSinceItsStartGivesWay`.

**Not chosen.** Having etcd's slow leader hand over, since that message crosses the same link, and raft gives a transfer up after 500 ms. Longer deadlines, which would not fit in a switch's 5 s.

**Cost.** One read of each shard's fence a second, and ten probes a second from each follower of etcd. An etcd of the user's own is not watched.

**A lead that was none.** A control node that is cut off was thought to give an old route. It reads etcd's majority before each answer, and the second test shows that it gives none once its peers are dead.
