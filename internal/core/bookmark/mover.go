package bookmark

import (
	"context"
	"sync"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Mover makes one Move for all who have asked during the last. A side makes its moves one after another,
// so with a move for each lane the log's reader would wait behind them all. It is safe for concurrent use.
type Mover struct {
	keeper side.Bookmarker
	// moving guards served, the number of calls that the latest move came after.
	moving chansync.Lock
	served uint64

	mu              sync.Mutex
	calls, from, to uint64
}

// NewMover returns one for the readers of a single opening of the log, since it keeps the highest from that it has been given.
func NewMover(keeper side.Bookmarker) *Mover {
	return &Mover{keeper: keeper, moving: chansync.NewLock()}
}

// Move is the function Move. Only a move that begins after the call shows that the caller's read was of the same history.
func (m *Mover) Move(ctx context.Context, from, to uint64) error {
	call, _, _ := m.ask(1, from, to)
	if err := m.moving.Acquire(ctx); err != nil {
		return err
	}
	defer m.moving.Release()
	if m.served >= call {
		return nil
	}
	calls, from, to := m.ask(0, 0, 0)
	err := Move(ctx, m.keeper, from, to)
	if err == nil {
		m.served = calls
	}
	return err
}

// ask adds to what has been asked for, and returns the whole.
func (m *Mover) ask(calls, from, to uint64) (_, _, _ uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.calls, m.from, m.to = m.calls+calls, max(m.from, from), max(m.to, to)
	return m.calls, m.from, m.to
}
