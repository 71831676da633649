// Package docstore is the built-in document store: schemaless BSON documents in
// hash-sharded raft groups of 1 or 3 replicas. It knows no mapping.
//
// A node is one replica of one shard. It keeps the raft log in Dir/log and the
// state in Dir/data. Package shard has the state machine and the stored layout,
// and package docstorepb the protocol.
//
// # Promises
//
// A write is acknowledged once a majority of its shard has synced it. Reads are linearizable, and transactions are
// strictly serializable, across shards too: see package spanning. A shard enforces the fence, the cursors and the
// copy's gates in the same atomic step as the data.
//
// # Silent damage
//
// Each replica scrubs its own documents. A damaged one is mended from a sound replica, or else refused until it is put
// again or accepted. An answer that rests on a missing or damaged document, as every insert's does, is given only once
// a second replica agrees. A new leader answers only once a peer agrees with its collections' sums, and a damaged
// leader gives up the lead before it would refill another.
//
// # Files
//
// Copied documents are written once: they stay in the log's files, which Dir/data/pages keeps as hard links. So log and
// data belong on one file system. A backup of a stopped node need not keep the links, and is restored into an empty
// directory.
package docstore
