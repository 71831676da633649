package fence

import (
	"context"
	"errors"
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
	mu      sync.Mutex
	fence   side.Fence
	leavers []uint32
	done    bool
	due     time.Time
	gap     time.Duration
}

// closeStandbys ends the transactions that go on reading on a hot standby after it has replayed the close.
// A statement that is planned already, on a table that its transaction has locked, meets no guard.
// After an opening, or a table's leaving, it ends those with a snapshot from before it, since COPY TO meets none either.
func (s *Keeper) closeStandbys(ctx context.Context, fence side.Fence) {
	c := &s.closing
	c.mu.Lock()
	defer c.mu.Unlock()
	leavers, err := s.State.Leavers(ctx)
	if err != nil {
		return
	}
	if c.fence != fence || !slices.Equal(c.leavers, leavers) {
		c.fence, c.leavers, c.done, c.due, c.gap = fence, leavers, false, time.Time{}, firstClosingGap
	}
	if c.done || time.Now().Before(c.due) {
		return
	}
	servers, err := s.Pools.Standbys.All(ctx)
	failures := fanout.All(len(servers), fanout.NoLimit, func(i int) error {
		standby := state.State{Pool: servers[i].Pool, Migration: s.Config.Migration}
		if err := standby.EvictOnStandby(ctx, fence); err != nil || len(leavers) == 0 {
			return err
		}
		return standby.EndSnapshotsOnStandby(ctx, leavers)
	})
	c.done, c.due, c.gap = errors.Join(append(failures, err)...) == nil, time.Now().Add(c.gap), min(2*c.gap, longestClosingGap)
}
