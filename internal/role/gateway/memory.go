package gateway

import (
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A gateway's memory has two parts. What it accepts is counted before it is read
// from the network. What it returns is reserved before a side is called, as that
// call's side.Room, and given back when the reply has been written. Each byte of
// the second has up to three copies on its way, so the whole stays near 1 GiB.
const (
	// maxAcceptedBytes covers maxWait at 80,000 writes a second, of 300 bytes each.
	maxAcceptedBytes = 448 << 20
	// Transactions that count for largeBytes or more are accepted only up to
	// maxLargeAcceptedBytes, which leaves the rest to the small ones.
	maxLargeAcceptedBytes = 272 << 20
	largeBytes            = 4 << 20
	// In the same way, the queue of large transactions leaves the last of maxReturnedBytes to the others.
	maxReturnedBytes      = 192 << 20
	maxLargeReturnedBytes = 160 << 20

	// What a transaction and each of its ops take, beside their content.
	txnBytes, opBytes = 384, 96
	// spareRoomBytes is added to each call's room, for rows larger than the usual.
	spareRoomBytes = 256 << 10
	// A transaction that found no room asks for roomGrowth times as much.
	roomGrowth = 32
)

// account counts the bytes of the transactions that a gateway has accepted.
type account struct{ bytes atomic.Int64 }

// grow takes a transaction from one size to another, and reports whether that fits.
func (a *account) grow(from, to int) bool {
	limit := int64(maxAcceptedBytes)
	if to >= largeBytes {
		limit = maxLargeAcceptedBytes
	}
	if a.bytes.Add(int64(to-from)) > limit && to > from {
		a.bytes.Add(int64(from - to))
		return false
	}
	return true
}

func (a *account) free(bytes int) { a.bytes.Add(-int64(bytes)) }

// bytesOfRequest is what a request counts for until it has been decoded: itself, and the rows that it becomes.
func bytesOfRequest(length int) int { return txnBytes + 2*length }

func outOfMemory() *wire.Error {
	return wire.Errorf(wire.CodeOverloaded, "the gateway is at its limit of %d MiB of transactions under way", maxAcceptedBytes>>20)
}

// recount replaces the guess at a transaction's size, once it has been decoded.
func (g *gateway) recount(t *txn) *wire.Error {
	bytes := txnBytes + len(t.request) + len(t.ops)*opBytes + t.opsBytes
	if !g.accepted.grow(t.acceptedBytes, bytes) {
		return outOfMemory()
	}
	t.acceptedBytes = bytes
	return nil
}

// roomFor returns the room of a call for these transactions.
func roomFor(batch []*txn) int {
	bytes := spareRoomBytes
	for _, t := range batch {
		bytes += 2 * t.expectedBytes
	}
	return min(bytes, side.MaxTxnBytes)
}

// keepRows counts an outcome's rows against its call's room. A side may answer
// many reads of one row from one copy, but the reply has each, so a read that
// does not fit is refused here. It returns the size of the rows.
func (t *txn) keepRows(outcome *side.Outcome, room *side.Room) (bytes int) {
	for _, row := range outcome.Rows {
		bytes += len(row)
	}
	if err := room.Take(bytes); err == nil {
		t.returnedBytes = bytes
	} else if !t.writes {
		*outcome = side.Outcome{Err: err}
	}
	return bytes
}

// askForMoreRoom reports whether there is more to be had.
func (t *txn) askForMoreRoom() bool {
	if t.expectedBytes >= side.MaxTxnBytes {
		return false
	}
	t.neededBytes = min(roomGrowth*t.expectedBytes, side.MaxTxnBytes)
	return true
}
