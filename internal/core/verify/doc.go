// Package verify proves that the standby holds what the live side does.
//
// Three things look for suspects: the sweep, which reads both sides afresh; a
// Follower, which reads back every version that its lane wrote; and a Watch, which
// reads the standby's own log for writes that were not Tidemark's. None of them
// can tell drift from a write in flight. Only the key's lane can, because it
// alone knows exactly which changes the standby has: its Follower gives the
// verdict, and makes the repair.
//
// # The sweep
//
// Where both sides order a table's keys alike, as PostgreSQL and MongoDB do integers and UUIDs, each chunk of rows is
// compared with all the documents between its bounds. Any other table also needs a pass over the standby's keys.
//
// A side that can sends a hash in place of each long value, so that a wide row crosses the network only in the copy.
// Both sides still read every byte, and a key in doubt is read again whole. A busy row store may send the sums that it
// stored with its rows instead, which leaves damage since the copy to the scrub. A full verify always reads the rows.
//
// The copy and the sweep both go through PostgreSQL's key index. So a sweep also reads the table's pages, and has the
// index find each row.
//
// # Wrong versions
//
// Each version that replay writes is read back before a later batch replaces it. One that differs goes on record with
// its position, even if the next write puts the key right. It means a fault in replay or in the standby, or a foreign
// write between the two. Versions that were coalesced within one batch are not seen.
package verify
