// Package spool keeps a live target's log on the source, so that the source can be opened on whole transactions when the target is lost.
//
// Every change has a stamp, which its whole transaction shares, and a stream's horizon says that nothing stamped up to it is still to
// come. The least horizon that the source has stored is the cut. A feed reads through a Log, which stores each stretch first, holds the
// lanes at the first change stamped above the cut, and trims what they have passed. So whatever transaction the lanes have begun, the
// spool has the rest of it, and Drain can apply that with nothing but the source.
//
// Two readings of a log may differ, as when the plan has changed between them. So each Log stores its own, from the slowest lane on.
// The reading before it counts until it has come as far, and only then do its lanes move.
//
// One stalled shard of the target holds the cut, and so all lanes. The other shards' changes gather in the spool
// meanwhile.
//
// # What each side gives
//
//   - PostgreSQL keeps the spool compressed in _tidemark.parcels, and the row store in its primary's log.
//   - Each shard of MongoDB logs its part of a transaction at a time of its own, and the stamp is the earliest. A list
//     of the transactions that are still committing gives a horizon. While replay stands still, the leader notes
//     horizons in the oplog. A backlog with no such notes is spooled whole before any of it is applied.
//   - Each shard of the document store has a clock, and the stamp is the highest among a transaction's shards. Of two
//     writes that share no shard, the later has the higher stamp only as far as the machines' clocks agree.
package spool
