package worker

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
)

const (
	// Work that keeps failing, or is behind by troubleTime, makes a worker try
	// whether it can reach the sides.
	troubleTime = 2 * time.Second
	// A try calls every node, so a success is followed by a pause of reachInterval.
	reachInterval = 4 * time.Second
)

var reachPace = retry.Pace{First: 400 * time.Millisecond, Longest: reachInterval}

// link opens one plan's sides, and finds out whether they can be reached.
type link struct {
	routine
	state *plan.State
	sides atomic.Pointer[plan.Sides]
	// unreached counts the tries that have failed since the last that did not.
	unreached atomic.Int64
	// silent has what failed the latest try, once there has been one.
	silent  atomic.Pointer[[]plan.Silence]
	trouble chansync.Signal
}

func (w *worker) newLink(ctx context.Context) *link {
	l := &link{state: w.state, trouble: chansync.NewSignal()}
	l.start(ctx, w, "open the sides", func(ctx context.Context) error {
		sides, err := w.open(ctx, l.state)
		if err != nil {
			l.unreached.Add(1)
			return err
		}
		l.unreached.Store(0)
		l.sides.Store(sides)
		w.news.Raise()
		// Each call from here on has its own deadline.
		l.loop.Allow(retry.Forever)
		return l.check(ctx, w, sides)
	})
	return l
}

func (l *link) matches(state *plan.State) bool {
	return l.state.Migration == state.Migration && l.state.PlanRevision == state.PlanRevision
}

// check tries the sides whenever there is trouble, and until they answer.
func (l *link) check(ctx context.Context, w *worker, sides *plan.Sides) error {
	for {
		select {
		case <-l.trouble:
		case <-ctx.Done():
			return ctx.Err()
		}
		err := reachPace.Until(ctx, func() (bool, error) {
			silent, err := sides.Reach(ctx)
			if l.silent.Store(&silent); err != nil {
				l.unreached.Add(1)
				w.fail(ctx, "reach the sides", err)
			}
			return err == nil, err
		})
		if err != nil {
			return err
		}
		l.unreached.Store(0)
		if err := retry.Sleep(ctx, reachInterval); err != nil {
			return err
		}
	}
}
