package worker

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/snapshot"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
)

const (
	// leastScanBytes is the least that a scan takes of the budget.
	leastScanBytes = 16 << 10
	// A scan of sums takes of a budget one part in sumsToRows of what their rows would.
	sumsToRows = 4
)

// pacedReader reads one walk's chunks within the worker's budget.
type pacedReader struct {
	side.Scanner
	worker *worker
	live   bool
	// The latest scan was charged so much beforehand, and took at least this effort.
	charged, effort int
	summed          bool
	took            time.Duration
	// bottleneck, if set, is told of each scan that follows another, which ended at scanned.
	bottleneck *bottleneck
	scanned    time.Time
	// awaited is the throttle or the source during a scan, and otherwise nil.
	awaited *atomic.Pointer[api.Wait]
}

// Scan waits for its turn, reads less at a time under a small budget, and gives way to production.
func (r *pacedReader) Scan(ctx context.Context, request side.ScanRequest) (_ side.Chunk, err error) {
	between := time.Since(r.scanned)
	r.awaited.Store(new(api.WaitForThrottle))
	defer r.awaited.Store(nil)
	if r.charged, err = r.worker.pacer.Admit(ctx); err != nil {
		return side.Chunk{}, err
	}
	switch {
	case request.KeysOnly:
		const keysToRows = 4
		request.MaxBytes = r.worker.pacer.PieceBytes(request.MaxBytes*keysToRows) / keysToRows
	case request.Sums:
		request.MaxBytes = r.worker.pacer.PieceBytes(request.MaxBytes/sumsToRows) * sumsToRows
	default:
		request.MaxBytes = r.worker.pacer.PieceBytes(request.MaxBytes)
	}
	defer func() {
		// No call of pace follows a failure, and every later scan would wait for this one's charge.
		if err != nil {
			r.worker.pacer.Settle(r.charged, 0)
		}
	}()
	if r.live {
		ctx = r.worker.pacer.Yielding(ctx)
	} else {
		ctx = r.worker.pacer.StandingAside(ctx)
	}
	began := time.Now()
	r.awaited.Store(new(api.WaitForSource))
	ctx, took := yield.Timed(ctx)
	chunk, err := r.Scanner.Scan(ctx, request)
	r.took = took()
	if r.bottleneck != nil && !r.scanned.IsZero() {
		r.bottleneck.note(between, time.Since(began))
	}
	r.scanned = time.Now()
	if r.summed, r.effort = chunk.Sums, leastScanBytes; request.KeysOnly {
		r.effort = max(r.effort, plan.KeyCostBytes*len(chunk.Entries))
	}
	return chunk, err
}

// pace is the walk's snapshot.Pacer. It is the next scan that waits.
func (r *pacedReader) pace(_ context.Context, bytes int) error {
	if r.summed {
		bytes /= sumsToRows
	}
	cost := r.worker.pacer.Cost(bytes, r.effort)
	r.worker.spend(cost, r.took)
	r.worker.pacer.Settle(r.charged, cost)
	return nil
}

// spend counts a read for the next report.
func (w *worker) spend(cost int, took time.Duration) {
	w.paced.Add(int64(cost))
	w.pacedTime.Add(int64(took))
}

func rereadReport(state replay.RereadState) *api.RereadReport {
	if !state.Due {
		return nil
	}
	report := &api.RereadReport{Limit: api.WaitForRereads, Health: api.Health{Moved: state.Moved}}
	if state.Throttled {
		report.Limit = api.WaitForThrottle
	}
	if state.Failure != nil {
		report.Failure = plan.FailureOf(state.Failure)
	}
	return report
}

// yielding makes the work on a chunk give way on the side that was not scanned.
func (r *pacedReader) yielding(divide snapshot.Divider) snapshot.Divider {
	giveWay := r.worker.pacer.Yielding
	if r.live {
		giveWay = r.worker.pacer.StandingAside
	}
	return func(ctx context.Context, chunk side.Chunk) ([]snapshot.Share, error) {
		return divide(giveWay(ctx), chunk)
	}
}
