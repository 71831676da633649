package postgres

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Spooler = (*Side)(nil)

// Spool implements side.Spooler.
func (s *Side) Spool(ctx context.Context, epoch uint64) (side.SpoolState, error) {
	return s.state.Spool(ctx, epoch)
}

// AppendSpool implements side.Spooler.
func (s *Side) AppendSpool(ctx context.Context, a side.SpoolAppend) (side.Horizons, error) {
	return s.state.AppendSpool(ctx, a)
}

// ReadSpool implements side.Spooler.
func (s *Side) ReadSpool(ctx context.Context, epoch uint64, stream int, from uint64) (side.Parcel, error) {
	return s.state.ReadSpool(ctx, epoch, stream, from)
}

// CloseSpool implements side.Spooler.
func (s *Side) CloseSpool(ctx context.Context, attempt uint64) error {
	return s.state.CloseSpool(ctx, attempt)
}

// DropSpool implements side.Spooler.
func (s *Side) DropSpool(ctx context.Context, epoch uint64) error {
	return s.state.DropSpool(ctx, epoch)
}

// NoteHorizon implements side.Keeper. A source's log has no horizons.
func (s *Side) NoteHorizon(context.Context) error { return nil }
