package side

import (
	"context"
	"sync/atomic"
	"time"
)

// MaxTxnBytes bounds the rows that one transaction takes, and those that it returns.
const MaxTxnBytes = 48 << 20

// Room is how many bytes of rows one call of Execute may still bring into the
// caller's memory. A side refuses a transaction that does not fit with ErrNoRoom,
// before it commits, and the caller may send it again with more. A Room is safe
// for concurrent use.
type Room struct {
	left    atomic.Int64
	refused atomic.Bool
}

// NewRoom returns a Room of so many bytes.
func NewRoom(bytes int) *Room {
	r := new(Room)
	r.left.Store(int64(bytes))
	return r
}

// Left returns the bytes that have not been taken.
func (r *Room) Left() int { return int(max(r.left.Load(), 0)) }

// Take takes so many bytes, or none and fails with ErrNoRoom. A nil Room has no limit.
func (r *Room) Take(bytes int) error {
	if r != nil && r.left.Add(-int64(bytes)) < 0 {
		r.refused.Store(true)
		r.left.Add(int64(bytes))
		return ErrNoRoom
	}
	return nil
}

// Refusal is ErrNoRoom once any Take has failed.
func (r *Room) Refusal() error {
	if r != nil && r.refused.Load() {
		return ErrNoRoom
	}
	return nil
}

type roomKey struct{}

// WithRoom returns the context for a call of Execute that has room for so many bytes.
func WithRoom(ctx context.Context, bytes int) context.Context {
	return context.WithValue(ctx, roomKey{}, bytes)
}

// RoomFor returns a new Room for a call of Execute: what WithRoom gave it, or else MaxTxnBytes.
func RoomFor(ctx context.Context) *Room {
	if bytes, ok := ctx.Value(roomKey{}).(int); ok {
		return NewRoom(bytes)
	}
	return NewRoom(MaxTxnBytes)
}

// TurnTaker is a side whose calls fail, and are run again, where they would otherwise wait for each other.
// Transactions that write, and that share a key even if they only read it, should gather in one call at a time.
type TurnTaker interface {
	// WaitForTurn returns the longest that a prompt call which may not defer has waited for other calls, since it was last asked.
	WaitForTurn() time.Duration
}

// Classed is a side whose transactions can wait for one another's keys. It sorts
// them into classes that should not share a call, since a call ends with its last.
type Classed interface {
	// Classes returns how many there are.
	Classes() int
	// Waits reports whether a class's writes spend much of a call waiting their turn, so that a slow call does not show a busy side.
	Waits(class int) bool
	// ClassOf returns the class that suits a transaction now.
	ClassOf(txn Txn) int
	// ExecuteClass is Execute for transactions that ClassOf gave one class. It
	// may refuse one with ErrBlocked, which should then be classed again.
	ExecuteClass(ctx context.Context, class int, knownAttempt uint64, txns []Txn) []Outcome
}
