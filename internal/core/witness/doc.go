// Package witness remembers how far each shard of a store has come, and refuses one that has gone back in time.
//
// Each process has its own Witnesses, and trades what they know with the control plane. All of it is safe for concurrent use.
//
// A built-in shard cannot know that all its disks were emptied or restored, so its callers keep the evidence. Every
// call through a gateway names the latest commit known of that shard, and a shard that lacks it refuses. Gateways pass
// those commits to the control nodes, which save them and pass them on, before a migration and after it too. Only the
// operator ends a refusal.
//
// The evidence belongs to the store and not to its URL, so a store may move. A row store's identity stays with its
// disks. A document store is known by the first migration that filled it, and by its number of shards.
//
// # What goes unnoticed
//
//   - The backup lacks only writes that no control node has heard of, and the gateways that made them were killed.
//   - The control nodes' disks go back too, and every gateway restarts.
//   - No gateway has yet reached the shard, and it has not been live in a migration.
//   - After finish, a shard is given another store's disk, whose log is longer and was written under more than 1,000
//     later leaders.
package witness
