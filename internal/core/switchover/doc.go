// Package switchover changes the live side. Cutover and rollback are the same.
//
// An attempt has two halves. Fence leaves both sides closed and equal, and may
// fail or be abandoned at any point. CarryOut opens one of them, as the
// attempt's single decision says; any process may run it, at any time, any
// number of times. Both act on all shards at once.
//
// # Steps
//
//	         old side                               new side
//	freeze   ends its writes, and logs that
//	drain                                           every cursor reaches the freeze
//	seal     refuses reads                          refuses replay, notes its positions, checks its foreign keys
//	decide   one compare-and-set in etcd
//	commit   takes replay, from those positions     opens
//	abort    opens                                  takes replay again
//
// A cutover commits only if no key differs or is in doubt. A rollback first compares the keys in doubt itself. A commit
// opens only a shard that still has its seal, and gives cursors only to one that is still closed, so an old disk cannot
// pass for a drained one.
//
// The leader has 2.5 s to reach a decision. A new leader aborts an undecided attempt at once, and any control node does
// after 3 s. A rollback's --max-pause adds to both.
//
// In a rollback without the target, the spool is closed and applied up to its cut in place of the drain. The commit
// halts the migration, and package stranded takes the target back.
package switchover
