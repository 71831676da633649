package rowstore

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// LaneOf returns the one lane.
func (s *Store) LaneOf(*record.Table, record.Key) int { return 0 }

// Cursors returns the stored cursors.
func (s *Store) Cursors(ctx context.Context, shard int) (side.Cursors, error) {
	status, err := s.migrationStatus(ctx, shard, true)
	if err != nil {
		return nil, err
	}
	cursors := side.Cursors{}
	wire.StoreCursors(cursors, status.Cursors)
	return cursors, nil
}

// SetCursors stores the cursors that start a lane or a later generation of it.
func (s *Store) SetCursors(ctx context.Context, shard int, cursors side.Cursors) error {
	if err := checkShard(shard); err != nil {
		return err
	}
	set := &rowpb.SetCursors{Cursors: wire.FromCursors(cursors)}
	_, err := s.command(ctx, &rowpb.CommandRequest{Command: &rowpb.CommandRequest_SetCursors{SetCursors: set}})
	return err
}

// Apply commits a batch and its cursor in one log entry.
func (s *Store) Apply(ctx context.Context, batch side.Batch) error {
	whole, err := side.Complete(ctx, s, batch.Changes, batch.Room())
	if err != nil {
		return err
	}
	changes, err := s.packBatch(ctx, whole)
	if err != nil {
		return err
	}
	apply := &rowpb.Apply{From: wire.FromCursor(batch.Lane, batch.From), To: wire.FromCursor(batch.Lane, batch.To), Changes: changes}
	reply, err := wire.AskOnce(ctx, s.primary, rowpb.PrimaryClient.Command,
		&rowpb.CommandRequest{Migration: s.config.Migration, Command: &rowpb.CommandRequest_Apply{Apply: apply}})
	if len(reply.GetRejected()) == 0 {
		return err
	}
	rejected := new(side.RejectedError)
	for i, change := range whole {
		if reason, ok := reply.Rejected[uint32(i)]; ok {
			rejected.Rows = append(rejected.Rows, side.Rejection{Table: change.Table, Key: change.Key, Reason: reason})
		}
	}
	return rejected
}

func (s *Store) packBatch(ctx context.Context, changes []side.Change) (wire.Changes, error) {
	size, tables := 0, resolver{}
	for i := range changes {
		size += wire.PackedBytes(changes[i].Key, changes[i].Row)
	}
	packed := make(wire.Changes, 0, size)
	for i := range changes {
		change := &changes[i]
		t, err := tables.stored(ctx, s, change.Table)
		switch {
		case err != nil:
			return nil, err
		case change.Kind == side.Delete:
			packed = packed.Append(0, t.ID, change.Key, nil)
		case change.Kind == side.Put && change.Row != nil:
			packed = packed.Append(0, t.ID, change.Key, change.Row)
		default:
			return nil, fmt.Errorf("%w: a batch holds only deletes, and puts of rows", side.ErrInvalid)
		}
	}
	return packed, nil
}
