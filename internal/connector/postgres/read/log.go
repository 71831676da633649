package read

import (
	"context"

	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
	"github.com/tidemark/tidemark/internal/core/side"
)

// OpenLog implements side.Streamer.
func (s *Reader) OpenLog(ctx context.Context, request side.LogRequest) (side.Log, error) {
	if _, err := s.State.Fence(ctx); err != nil {
		return nil, err
	}
	relations, _, err := s.DescribeConfigured(ctx)
	if err != nil {
		return nil, err
	}
	source := wal.Source{Slot: s.Slot, State: s.State, Standbys: s.Pools.Standbys, Tables: s.Config.Tables, Relations: relations, Lookup: s.Lookup, Generate: s.generate, MissingParents: s.missingParents}
	log, err := wal.NewReader(ctx, source, request)
	if err != nil {
		return nil, err
	}
	return log, nil
}

// Head implements side.Streamer.
func (s *Reader) Head(ctx context.Context, _ int) (side.Position, error) {
	return wal.Head(ctx, s.Pools.Control)
}
