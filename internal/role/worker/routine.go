package worker

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/replay"
)

// Failures within failureMemory of each other count as in a row.
const failureMemory = 15 * time.Second

// routine is a goroutine that runs a feed, a task or a link.
type routine struct {
	cancel context.CancelFunc
	done   chan struct{}
	loop   retry.Loop
	fault  atomic.Pointer[plan.Fault]
	began  time.Time
	// failed is set by a failure that is not the first in a row.
	failed atomic.Bool
	// failure is the latest that has yet to be reported.
	failure  atomic.Pointer[plan.Failure]
	failedAt atomic.Pointer[time.Time]
}

// failing reports whether the routine has kept failing since the last call.
func (r *routine) failing() bool { return r.failed.Swap(false) }

func (r *routine) failedWithin(d time.Duration) bool {
	at := r.failedAt.Load()
	return at != nil && time.Since(*at) < d
}

// health is for a report. Only progress keeps the routine's try from being cut off.
func (r *routine) health(moved bool) api.Health {
	if moved {
		r.loop.Progress()
	}
	return api.Health{Moved: moved, Failure: r.failure.Swap(nil)}
}

// start calls run until it succeeds or the routine is stopped.
func (r *routine) start(ctx context.Context, w *worker, what string, run func(context.Context) error) {
	ctx, r.cancel = context.WithCancel(ctx)
	r.done, r.began = make(chan struct{}), time.Now()
	w.running.Go(func() {
		defer close(r.done)
		defer w.news.Raise()
		r.loop.Run(ctx, run, func(err error) { r.fail(ctx, w, what, err) })
	})
}

// fail puts a failure in the next report.
func (r *routine) fail(ctx context.Context, w *worker, what string, err error) {
	if errors.Is(err, replay.ErrWidened) {
		return
	}
	again := r.failedWithin(failureMemory)
	if r.failedAt.Store(new(time.Now())); again {
		r.failed.Store(true)
	}
	// A lane's last owner may land one more batch as the lane changes hands.
	if again || !errors.Is(err, replay.ErrContested) {
		w.fail(ctx, what, err)
	}
	// Work that was cut off says more by what it waits for.
	if !errors.Is(err, retry.ErrStuck) {
		r.failure.Store(plan.FailureOf(err))
	}
	if fault, ok := errors.AsType[*plan.Fault](err); ok {
		r.fault.Store(fault)
		w.news.Raise()
	}
}

func (r *routine) stop() <-chan struct{} {
	r.cancel()
	return r.done
}
