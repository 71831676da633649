package worker

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/replay"
	"github.com/tidemark/tidemark/internal/retry"
)

// Failures within failureMemory of each other count as in a row.
const failureMemory = 15 * time.Second

// routine is a goroutine that runs a feed, a task or a link.
type routine struct {
	cancel context.CancelFunc
	done   chan struct{}
	fault  atomic.Pointer[plan.Fault]
	began  time.Time
	// failed is set by a failure that is not the first in a row.
	failed atomic.Bool
}

// failing reports whether the routine has kept failing since the last call.
func (r *routine) failing() bool { return r.failed.Swap(false) }

// start calls run until it succeeds or the routine is stopped.
func (r *routine) start(ctx context.Context, w *worker, what string, run func(context.Context) error) {
	ctx, r.cancel = context.WithCancel(ctx)
	r.done, r.began = make(chan struct{}), time.Now()
	w.running.Go(func() {
		defer close(r.done)
		defer w.news.Raise()
		var lastFailure time.Time
		for pause := failurePause; ; lastFailure = time.Now() {
			started := time.Now()
			err := run(ctx)
			if err == nil || ctx.Err() != nil {
				return
			}
			again := time.Since(lastFailure) < failureMemory
			if again {
				r.failed.Store(true)
			}
			// A lane's last owner may land one more batch as the lane changes hands.
			if again || !errors.Is(err, replay.ErrContested) {
				w.fail(ctx, what, err)
			}
			if fault, ok := errors.AsType[*plan.Fault](err); ok {
				r.fault.Store(fault)
				w.news.Raise()
			}
			if pause = min(pause+pause/2, time.Second); time.Since(started) > time.Second {
				pause = failurePause
			}
			if retry.Sleep(ctx, pause) != nil {
				return
			}
		}
	})
}

func (r *routine) stop() <-chan struct{} {
	r.cancel()
	return r.done
}
