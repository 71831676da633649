// Package rowstore connects to the built-in row store, as a migration's source
// and as the gateway's store outside a migration.
//
// Writes and fences go to the primary. A read asks the primary only for its
// position, in a call shared with other reads, and then reads from the storage
// nodes at or after it. A Store may be used from many goroutines.
//
// # Faults
//
//   - A read of a storage node that is dead or silent goes to another copy. With one copy it is refused, with an error
//     that may be retried.
//   - An overloaded storage node follows the log first, refuses the reads that it cannot serve, and has scans wait.
//   - A node that returns with an empty or old disk catches up from the log, or else from its group, before it answers.
//   - If the primary has lost commits that a storage node holds, both refuse to answer.
//   - A row that does not match its sum is refused until it is put again, mended from a sound copy, or accepted.
//
// Key ranges never move or split, so all the rows that are appended to one table land on one group.
package rowstore
