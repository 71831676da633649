package snapshot

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Handler does all the work on a chunk.
type Handler func(context.Context, side.Chunk) (plan.Tally, error)

// Run is a walk whose chunks keep their places until they and all before them are done.
func (w *Walk) Run(ctx context.Context, reader side.Scanner, request side.ScanRequest, pace Pacer, handle Handler) error {
	return w.run(ctx, reader, request, pace, 1, func(ctx context.Context, chunk side.Chunk) ([]Share, error) {
		return []Share{{Do: func() (plan.Tally, error) { return handle(ctx, chunk) }}}, nil
	})
}
