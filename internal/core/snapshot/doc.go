// Package snapshot reads ranges chunk by chunk, and copies them between
// watermarks.
//
// A Walk scans its range in one goroutine and handles several chunks at once,
// which hides the wait for the high watermark. Its progress moves only past
// chunks that are done along with all before them. A Divider splits a chunk into
// shares, each of which gives its room back as it ends. So a slow shard holds only
// its own rows, and a sweep's suspects only their keys. A copy passes over a shard that stays silent while
// another goes on, and owes it those ranges. Each such plan.Debt becomes a task, which reads its range again for that shard.
//
// # The copy
//
// Replay starts first and runs throughout, so there is no long snapshot and no table lock. Package jobs sees these
// steps through, for a whole migration, for one table again, or for a shard that has lost data:
//
//  1. Every lane takes up the copy's generation. The tables are wiped. As each one's turn comes, its gate, which admits loads, is opened.
//  2. The source waits until all that it has logged is visible. That is the low watermark of the table's chunks.
//  3. Workers read chunks, and hold each shard's part until replay has passed the chunk's high watermark there.
//     Where the source tells who wrote each row, the old rows wait only for that of a chunk read some seconds earlier,
//     unless replay is further behind than that. An open range ends at the last key that it has, since replay brings the rest.
//  4. The shard loads a row only if replay has not written its key. While the gate is open, a replayed delete leaves a
//     marker, and an update that lacks some columns leaves a stub that the load completes.
//     A side.Pruner drops the markers after some seconds, and refuses the chunks that are older.
//  5. Each gate closes once its table is loaded. When all have, the indexes are built.
//
// A large table on MongoDB is staged in place of step 4, as that connector's package replay describes.
package snapshot
