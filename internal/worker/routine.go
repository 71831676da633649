package worker

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/retry"
)

// routine is a goroutine that runs a feed or a task.
type routine struct {
	cancel context.CancelFunc
	done   chan struct{}
	fault  atomic.Pointer[plan.Fault]
}

// start calls run until it succeeds or the routine is stopped.
func (r *routine) start(ctx context.Context, w *worker, what string, run func(context.Context) error) {
	ctx, r.cancel = context.WithCancel(ctx)
	r.done = make(chan struct{})
	w.running.Go(func() {
		defer close(r.done)
		defer w.news.Raise()
		for pause := failurePause; ; {
			started := time.Now()
			err := run(ctx)
			if err == nil || ctx.Err() != nil {
				return
			}
			w.fail(ctx, what, err)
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
