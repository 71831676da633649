package wire

import (
	"crypto/rand"
	"encoding/binary"
	"iter"
)

// TxnID names one try at a transaction across shards: the time at which it began,
// in microseconds, and a random number. The time only lets a shard forget an
// aborted one. A wrong clock can have a try refused, and nothing worse: see Clock.
type TxnID [16]byte

// NewTxnID returns an id that no other transaction has.
func NewTxnID(micros uint64) (id TxnID) {
	binary.BigEndian.PutUint64(id[:], micros)
	_, _ = rand.Read(id[8:]) // It never fails.
	return id
}

// Micros returns the time in an id.
func (id TxnID) Micros() uint64 { return binary.BigEndian.Uint64(id[:]) }

// TxnIDs is ids one after another.
type TxnIDs []byte

// Append adds an id.
func (s TxnIDs) Append(id TxnID) TxnIDs { return append(s, id[:]...) }

// All yields each whole id.
func (s TxnIDs) All() iter.Seq[TxnID] {
	return func(yield func(TxnID) bool) {
		for rest := s; len(rest) >= len(TxnID{}) && yield(TxnID(rest)); {
			rest = rest[len(TxnID{}):]
		}
	}
}
