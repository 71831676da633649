// Package replay makes a migration's writes to MongoDB: replay's batches, the copy's loads and wipes, and the claims
// that keep a rule across shards. Each is a transaction under a guard.
//
// A batch is first sent in the cheapest way, with new rows as inserts and, on a sharded cluster, updates in groups. If
// MongoDB refuses one of those, the batch is sent again as upserts.
//
// A load and a batch that write one key abort each other. The load shrinks, and waits for a lane that keeps losing. On a
// starved shard it asks for a turn instead, in which the lanes stand back.
//
// # Markers
//
// A marker is a document with the key's _id and its round, which side.Pruner explains. Each batch lists its marked keys
// on its own shard. The leader removes them by those lists, two rounds later or when the table's gate closes.
//
// # Staged tables
//
// A large table's rows go by plain inserts into a collection named _tidemark.staged.…, while its lanes only note the
// keys that change. The table lands when that collection is renamed to its own, which makes every late load fail. Each
// lane then reads its noted keys again, and writes the rows once it has passed that read, merged with the changes
// since. Until then replay passes over a noted key's partial changes, so a stored row is always one that the source had.
// A key that the read finds absent is deleted only if the log has deleted it. The sweep reports any other as extra.
// A side that has served, and is restored to the middle of a copy, ends that copy: see EndCutOffCopies.
//
// # Claims
//
// The copy and replay write receipts and no claims, so that each of their transactions stays on one shard. The shards
// fill the claims in after the copy. From then on each batch lists its rows, and the leader makes their claims a moment
// later, the last of them in a cutover's pause. So they are complete when MongoDB opens.
//
// The validator requires a receipt, which stops a writer that knows nothing of claims, and an empty timestamp. MongoDB
// fills that in on every insert and replacement, which stops a document that is written back whole with receipts that
// may be out of date.
package replay
