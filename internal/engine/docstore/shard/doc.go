// Package shard is one replica of one shard of the document store: the state
// machine that a raft log drives, and the reads of its content.
//
// Every replica runs every command when it is applied, and commits all that the
// command did in one Pebble batch. Pebble has no write-ahead log here. After a
// crash it holds the state as of some earlier command, and the raft log
// supplies the rest.
//
// # Pages
//
// A load's documents stay where the raft log wrote them, in a file of package
// pagefiles, and Pebble gets one key for each page of about 8 KiB. Whatever is
// written later goes to Pebble, and hides the page's document. Where a document
// lies is each replica's own business: it changes no answer, checksum or
// snapshot, and Reclaim moves documents from pages to Pebble without a command.
//
// # The roll
//
// Nothing is left of a key that Pebble has silently lost. So each key of a document in Pebble has a twin in the roll, which
// the same batch writes, and the index of pages is stored twice. A key with no value is looked up in the roll. If that
// disagrees, the document has vanished, and is refused as a damaged one is. Either copy of the index serves a page.
//
// A document that went with its twin, or before there was a roll, shows only in its collection's tally. That is a gap.
// Once the upgrade or the scrub has found one, each key of the collection that has no document is refused likewise.
//
// # Intents
//
// A transaction that spans shards leaves intents on them, as
// package spanning describes. A transaction that meets an intent's key is refused
// with side.ErrBlocked. Scans, lookups and the change log see only what has been settled.
//
// # Stamps
//
// Each command has a stamp, which is above the last one's and at least the leader's time. Settling raises
// it to the transaction's. The change log gives each change's stamp in a wire.Heading, with the horizon
// up to which no more can come: the latest command's stamp, or just below that of the oldest intent.
//
// # Concurrency
//
// Whatever writes holds Shard.mu. Reads take a view, which is a Pebble
// snapshot and the control state that goes with it, and never wait for a write.
// A read is linearizable only if the caller has passed the log's barrier.
//
// # Keys
//
// NAME is a collection's name and a zero byte. Numbers are big-endian.
//
//	b migration                    docstorepb.Deposit
//	c commit u64, last index u32   log bytes so far u64, first index u32, wire.Items; no items is a fence record
//	d NAME key                     checksum u64 of key and document, BSON document; or nothing, which hides a page's document; or only a brand u64, if it has vanished
//	g NAME                         a gap: stage u8, brand u64
//	i                              the migration, its fence, the ended migrations, their plans' revisions and the log's epochs, as JSON
//	j start u64                    name u64 of an epoch that is no longer among the latest
//	k NAME                         docstorepb.Collection
//	m NAME key                     nothing for a marker, or a stub: a patch for fields.Set
//	p NAME last key                a page: file u64, offset u64, bytes u32, documents u32, xxh3 u64, first key
//	q NAME last key                the same again
//	r NAME key                     the roll: 1 if the key has a value in d, or nothing if it hides a page's document
//	s NAME                         tally
//	t wire.TxnID                   docstorepb.Intent
//	u stream u32, lane u32         docstorepb.Cursor
//	v wire.TxnID                   docstorepb.Decision
//	w NAME                         index u64: a mend there gave the tally another replica's sum, which no scrub has yet found right
//	x NAME key                     a damaged document, or with 1 a vanished one, was overwritten, and is not yet mended
//	y                              index u64: up to there the change log may hold what this replica made of damage
//	z                              progress, which starts with the format's version
//
// A command in the raft log is its own version, 1, as one byte, and a docstorepb.Command.
package shard
