package wire

import (
	"encoding/binary"
	"iter"

	"github.com/zeebo/xxh3"
)

// Heading gives the stamp and the transaction of the changes that follow it in a change log, and a horizon from before them.
// It is stored as a Get of no collection, whose key is those three numbers. Each run of a log starts with one.
type Heading struct{ Stamp, Txn, Horizon uint64 }

const headingBytes = 24

// Item returns the heading as it is stored.
func (h Heading) Item() Item {
	key := make([]byte, 0, headingBytes)
	for _, n := range [...]uint64{h.Stamp, h.Txn, h.Horizon} {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return Item{Kind: Get, Key: key}
}

// Heading undoes Heading.Item, for an item of a change log.
func (i Item) Heading() (Heading, bool) {
	if i.Kind != Get || len(i.Key) != headingBytes {
		return Heading{}, false
	}
	return Heading{binary.BigEndian.Uint64(i.Key), binary.BigEndian.Uint64(i.Key[8:]), binary.BigEndian.Uint64(i.Key[16:])}, true
}

// Txn returns what a Heading calls the transaction.
func (id TxnID) Txn() uint64 { return xxh3.Hash(id[:]) | 1 }

// LocalTxn is TxnID.Txn for a transaction of one shard, at some place in the command with a stamp.
func LocalTxn(shard int, stamp uint64, place int) uint64 {
	var id TxnID
	binary.BigEndian.PutUint64(id[:], stamp)
	binary.BigEndian.PutUint64(id[8:], uint64(shard)<<32|uint64(place))
	return id.Txn()
}

// With yields each id with its stamp, which is 0 where a command from up to v0.4.0 has none.
func (s TxnIDs) With(stamps []uint64) iter.Seq2[TxnID, uint64] {
	return func(yield func(TxnID, uint64) bool) {
		rest := stamps
		for id := range s.All() {
			var stamp uint64
			if len(rest) > 0 {
				stamp, rest = rest[0], rest[1:]
			}
			if !yield(id, stamp) {
				return
			}
		}
	}
}
