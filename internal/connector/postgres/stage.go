package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Stager = (*Side)(nil)

// Stage implements side.Stager. It changes the grants of every table and partition.
func (s *Side) Stage(ctx context.Context, step side.FenceStep) (left time.Duration, err error) {
	s.staged.Swap(nil).Drop()
	if left, err = s.state.TimeLooks(ctx); err != nil {
		return 0, err
	}
	stage, err := s.state.Stage(ctx, step)
	if state.Code(err) == state.OutOfMemory {
		err = fmt.Errorf("the server cannot lock all the tables and partitions at once (fix: raise max_locks_per_transaction): %w", err)
	}
	s.staged.Store(stage)
	return left, err
}
