package replay

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file tells a lane that the primary has its batch, while the commit still waits for a majority. It looks for the
// cursor, because a commit under w: 1 is unsafe: see journal/a-lane-goes-on-before-the-majority.md.

var lookPace = retry.Pace{First: 2 * time.Millisecond, Longest: 10 * time.Millisecond}

// errUndone refuses another try once the lane has been told. It may since have read the rows as missing, so it must be the one to send them again.
var errUndone = errors.New("a failover has undone the batch")

// lookout calls one batch's Taken. Its methods are called from one goroutine.
type lookout struct {
	side  *Receiver
	batch side.Batch

	mu sync.Mutex
	// cancel ends the looking, and is nil if there is none.
	cancel context.CancelFunc
	taken  bool
}

// start is called just before each try's commit.
func (o *lookout) start(ctx context.Context) {
	if o.batch.Taken == nil {
		return
	}
	ctx, o.cancel = context.WithCancel(ctx)
	go func() {
		if retry.Sleep(ctx, lookPace.First) != nil {
			return
		}
		_ = lookPace.Until(ctx, func() (bool, error) { // Apply's own end will do, if this fails.
			// A read that is cut off costs its connection.
			stored, err := o.side.LatestCursor(context.WithoutCancel(ctx), o.batch.Lane)
			o.mu.Lock()
			defer o.mu.Unlock()
			if err != nil || stored != o.batch.To || ctx.Err() != nil {
				return err != nil, err
			}
			o.taken = true
			o.batch.Taken()
			return true, nil
		})
	}()
}

// stop returns once taken can no longer change.
func (o *lookout) stop() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.cancel != nil {
		o.cancel()
	}
}
