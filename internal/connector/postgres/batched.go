package postgres

import (
	"context"

	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
	"github.com/tidemark/tidemark/internal/side"
)

// OpenBatchedLog is OpenLog through SQL, for comparison.
func (s *Side) OpenBatchedLog(ctx context.Context, request side.LogRequest) (side.Log, error) {
	relations, _, err := s.describeConfigured(ctx)
	if err != nil {
		return nil, err
	}
	return wal.OpenBatched(ctx, wal.Source{Slot: s.slot, State: s.state, Tables: s.config.Tables, Relations: relations, Fetch: s.fetchWhole}, request)
}
