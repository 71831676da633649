package read

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Spool implements side.Spooler.
func (s *Reader) Spool(ctx context.Context, epoch uint64) (side.SpoolState, error) {
	return s.State.Spool(ctx, epoch)
}

// AppendSpool implements side.Spooler.
func (s *Reader) AppendSpool(ctx context.Context, a side.SpoolAppend) (side.Horizons, error) {
	return s.State.AppendSpool(ctx, a)
}

// ReadSpool implements side.Spooler.
func (s *Reader) ReadSpool(ctx context.Context, epoch uint64, stream int, from uint64) (side.Parcel, error) {
	return s.State.ReadSpool(ctx, epoch, stream, from)
}

// CloseSpool implements side.Spooler.
func (s *Reader) CloseSpool(ctx context.Context, attempt uint64) error {
	return s.State.CloseSpool(ctx, attempt)
}

// DropSpool implements side.Spooler.
func (s *Reader) DropSpool(ctx context.Context, epoch uint64) error {
	return s.State.DropSpool(ctx, epoch)
}

// NoteHorizon implements side.Keeper. A source's log has no horizons.
func (s *Reader) NoteHorizon(context.Context) error { return nil }
