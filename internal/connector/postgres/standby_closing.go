package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A standby that lags or cannot be reached is tried again at gaps that double between these.
const firstClosingGap, longestClosingGap = 250 * time.Millisecond, time.Minute

// standbyClosing is how far the hot standbys have been brought under a fence.
type standbyClosing struct {
	mu    sync.Mutex
	fence side.Fence
	done  bool
	due   time.Time
	gap   time.Duration
	// reached are those that have not failed to say what is in use there.
	reached []state.State
}

// errUnbarred keeps a round that has left a table unbarred from counting as done.
var errUnbarred = errors.New("a table has yet to get its bar")

// completeClose does what closing the side needs and a switch's pause has no time for.
func (s *Side) completeClose(ctx context.Context, fence side.Fence) error {
	s.closing.mu.Lock()
	defer s.closing.mu.Unlock()
	s.closeStandbys(ctx, fence)
	err := once(ctx, s.reclosed, s.state, fmt.Sprint(fence), func() error {
		tables, err := s.state.Unbarred(ctx)
		if len(tables) == 0 {
			return err
		}
		return cmp.Or(s.barIdle(ctx, tables), errUnbarred)
	})
	if errors.Is(err, errUnbarred) {
		return nil
	}
	return err
}

// barIdle spares the tables that are in use, as by a reader's dump, which the bar's lock would end on a standby.
func (s *Side) barIdle(ctx context.Context, tables []uint32) error {
	spare := func(server state.State) error {
		busy, err := server.InUse(ctx)
		tables = slices.DeleteFunc(tables, func(table uint32) bool { return slices.Contains(busy, table) })
		return err
	}
	s.closing.reached = slices.DeleteFunc(s.closing.reached, func(server state.State) bool { return spare(server) != nil })
	if err := spare(s.state); err != nil {
		return err
	}
	return s.state.Bar(ctx, tables)
}

// closeStandbys ends the transactions that go on reading on a hot standby after it has replayed the close.
// A statement that is planned already, on a table that its transaction has locked, meets no guard.
func (s *Side) closeStandbys(ctx context.Context, fence side.Fence) {
	c := &s.closing
	if c.fence != fence {
		c.fence, c.done, c.due, c.gap = fence, false, time.Time{}, firstClosingGap
	}
	if c.done || time.Now().Before(c.due) {
		return
	}
	servers, err := s.pools.standbys.All(ctx)
	c.reached = nil
	for _, server := range servers {
		c.reached = append(c.reached, state.State{Pool: server.Pool, Migration: s.config.Migration})
	}
	failures := fanout.All(len(servers), fanout.NoLimit, func(i int) error { return c.reached[i].EvictOnStandby(ctx, fence) })
	c.done, c.due, c.gap = errors.Join(append(failures, err)...) == nil, time.Now().Add(c.gap), min(2*c.gap, longestClosingGap)
}
