// Package replay carries one side's stream to the other side, in either
// direction.
//
// A Feed reads a stream, or a slice of it, in one goroutine and deals its
// changes out to lanes. Each lane has a goroutine and a bounded queue. It takes
// all that has queued, coalesces it, and commits it together with its cursor.
// The receiving side takes a batch only if it starts from the stored cursor, so
// it does not matter how many processes believe that they own a lane.
// Lanes wait for each other only when their rows collide on a unique value, or to give a table that has turned busy more of them: see meeting.
// So that they can, none goes further than the one with the most versions of a key can come in one commit: see stride.
// A shard that is slow or down delays no other's lanes: see part, spill and Outlaster.
//
// # The size of a batch
//
// A batch that times out, or that the receiver has no room for, is sent again in pieces, and the size then grows back
// slowly: see batchSize.
//
// # Coalescing
//
// While a batch is in flight, later changes to a key replace earlier ones in the next, column by column. So a hot key
// costs one write a batch. A table with every_version keeps them all.
//
// A lane spaces its batches when it writes to many tables or beside a copy, since each batch costs the receiver a
// transaction and a command for each table. That adds lag, so the gap shrinks while something waits for replay, and
// there is none in a switch.
//
// Lanes get a part of the log only once the live side's bookmark has passed it, so that a restore of that side is
// noticed. One move of the bookmark serves all the parts that wait.
//
// # Orders
//
// A feed takes up a state that only settles tables, as at the start of a sweep, while its lanes run: see Orders. Other
// changes of plan have it begin again from the stored cursors.
//
// # Noted keys
//
// While a table is staged, a lane only notes the keys that change. Once the table has landed, a fetch reads those keys
// again beside the lane, which goes on with the log. The lane holds the rows until it has passed what the read may have
// seen, and merges in the changes that came meanwhile. Those reads take from the copy's budget: see Rereads.
//
// # Rows that are refused
//
// A row that the receiver cannot hold is put on record before the cursor passes it. It blocks any switch by its key,
// and is tried again.
//
// # Embedded tables
//
// An embedded array is one more column of its root. The log's reader turns a child's change into a mark on that column,
// in both roots if the child moves, which is why the replica identity must hold the link. The lane reads the marked
// arrays afresh between two batches. So an array can be ahead of its root's own fields, but never goes backwards. The
// cursor notes how far ahead that read was, so that a restore of the source to before then is noticed.
//
// # Lulls
//
// When nothing has changed for a few seconds and nobody waits, a log moves only to the heads that are sampled for the
// lag. That keeps an idle migration cheap. The next change ends the lull.
package replay
