package postgres

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Gradual = (*Side)(nil)

// Unfinished implements side.Gradual, for Retire. A fence's rights change in the commit that stores it, and RenewLog does the rest of Prepare.
func (s *Side) Unfinished(ctx context.Context) (bool, error) { return s.state.Retiring(ctx) }
