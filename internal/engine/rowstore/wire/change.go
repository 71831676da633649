// Package wire is how the row store's nodes and clients talk: the packed forms
// of changes and transactions, refusals, and the clients that find a node able
// to answer. The clients may be used from many goroutines, except a Follower.
//
// A row's address is its table's id, as four big-endian bytes, and then its key.
// A change is a byte of flags and then two strings of a record.Pack: the address
// and the row, which is nil for a delete. A transaction is a run of ops, each
// packed like a change whose flags also carry its kind.
package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Address names a row among all of a store's tables.
type Address []byte

const tableIDBytes = 4

// AppendAddress appends the address of a key.
func AppendAddress(dst []byte, table uint32, key []byte) Address {
	return append(binary.BigEndian.AppendUint32(dst, table), key...)
}

// PackAddress adds the address of a key to a pack.
func PackAddress(p record.Pack, table uint32, key []byte) record.Pack {
	return record.Pack(AppendAddress(binary.AppendUvarint(p, uint64(tableIDBytes+len(key))+1), table, key))
}

// Valid reports whether the address has a table id.
func (a Address) Valid() bool { return len(a) >= tableIDBytes }

// Table returns the id of the row's table.
func (a Address) Table() uint32 { return binary.BigEndian.Uint32(a) }

// Key returns the row's key.
func (a Address) Key() record.Key { return record.Key(a[tableIDBytes:]) }

// Flags describe a change or an op. Their numbers are stored.
type Flags byte

// The flags.
const (
	First    Flags = 0x80 // starts a transaction
	Replayed Flags = 0x40 // was written by a migration's replay
	kindMask Flags = 0x0F
)

// Kind returns the kind of an op.
func (f Flags) Kind() record.OpKind { return record.OpKind(f & kindMask) }

// Change is a change or an op. It points into the bytes that it was read from.
type Change struct {
	Flags   Flags
	Address Address
	Row     record.Row
}

// Changes is a packed run of changes or ops.
type Changes []byte

// Append adds a change.
func (c Changes) Append(flags Flags, table uint32, key record.Key, row record.Row) Changes {
	return Changes(PackAddress(record.Pack(append(c, byte(flags))), table, key).Append(row))
}

// Next returns the first change and the rest.
func (c Changes) Next() (Change, Changes, error) {
	if len(c) == 0 {
		return Change{}, nil, record.ErrMalformed
	}
	address, row, rest, err := record.Pack(c[1:]).NextPair()
	if err != nil || !Address(address).Valid() {
		return Change{}, nil, record.ErrMalformed
	}
	return Change{Flags: Flags(c[0]), Address: address, Row: row}, Changes(rest), nil
}

// Count returns the number of changes, if all are well formed.
func (c Changes) Count() (count int, err error) {
	for ; len(c) > 0 && err == nil; count++ {
		_, c, err = c.Next()
	}
	return count, err
}

// Decode returns every change.
func (c Changes) Decode() ([]Change, error) {
	count, err := c.Count()
	if err != nil {
		return nil, err
	}
	changes := make([]Change, count)
	for i := range changes {
		changes[i], c, _ = c.Next()
	}
	return changes, nil
}

// HashBytes is the size of RowHash's result.
const HashBytes = 16

// RowHash stands for a row in a read that expects it.
func RowHash(row []byte) [HashBytes]byte { return xxh3.Hash128(row).Bytes() }

// MaxTxnBytes bounds the keys and rows of a transaction, and of a batch of
// replay, so that each fits one entry of the log.
const MaxTxnBytes = side.MaxTxnBytes

// ErrTxnSize refuses what is over MaxTxnBytes.
var ErrTxnSize = fmt.Errorf("%w: its keys and rows are larger than %d MiB in all", side.ErrTooLarge, MaxTxnBytes>>20)

// PackedBytes returns the most that a change can take when packed.
func PackedBytes(key record.Key, row record.Row) int { return tableIDBytes + 8 + len(key) + len(row) }

// NeedsRow reports whether an op's result depends on the row before it.
func NeedsRow(kind record.OpKind) bool { return kind != record.Put && kind != record.Delete }

// ReturnsRow reports whether the primary sends an op's resulting row. The
// caller knows that of any other op already.
func ReturnsRow(kind record.OpKind) bool {
	return kind == record.Get || kind == record.Update || kind == record.Add || kind == record.Expect
}
