package worker

import (
	"context"

	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/side"
)

// leastScanBytes is the least that a scan takes of the budget.
const leastScanBytes = 16 << 10

// pacedReader reads one walk's chunks within the worker's budget.
type pacedReader struct {
	side.Reader
	worker *worker
	live   bool
	// cost is that of the latest chunk's keys, if it has no rows.
	cost int
}

// Scan reads less at a time under a small budget, and gives way to production.
func (r *pacedReader) Scan(ctx context.Context, request side.ScanRequest) (side.Chunk, error) {
	if request.KeysOnly {
		const keysToRows = 4
		request.MaxBytes = r.worker.pacer.PieceBytes(request.MaxBytes*keysToRows) / keysToRows
	} else {
		request.MaxBytes = r.worker.pacer.PieceBytes(request.MaxBytes)
	}
	if r.live {
		ctx = r.worker.pacer.Yielding(ctx)
	}
	chunk, err := r.Reader.Scan(ctx, request)
	if request.KeysOnly {
		r.cost = plan.KeyCostBytes * len(chunk.Entries)
	}
	return chunk, err
}

// pace is the walk's snapshot.Pacer.
func (r *pacedReader) pace(ctx context.Context, bytes int) error {
	cost := r.worker.pacer.Cost(bytes, max(r.cost, leastScanBytes))
	r.worker.paced.Add(int64(cost))
	return r.worker.pacer.Pace(ctx, cost)
}
