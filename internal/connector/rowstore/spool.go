package rowstore

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

var _ side.Spooler = (*Store)(nil)

// Spool implements side.Spooler.
func (s *Store) Spool(ctx context.Context, epoch uint64) (side.SpoolState, error) {
	reply, err := wire.Ask(ctx, s.primary, rowpb.PrimaryClient.ReadSpool, &rowpb.SpoolRequest{Migration: s.config.Migration, Epoch: epoch})
	return side.SpoolState{Heads: wire.ToSpoolHeads(reply.GetHeads()...), ClosedBy: reply.GetClosedBy()}, err
}

// AppendSpool implements side.Spooler.
func (s *Store) AppendSpool(ctx context.Context, a side.SpoolAppend) (side.Horizons, error) {
	message := &rowpb.SpoolAppend{
		Epoch: a.Epoch, Streams: uint32(a.Streams), To: wire.FromSpoolHeads(map[int]side.SpoolHead{a.Stream: a.To})[0], Data: a.Data, TrimFrom: a.TrimFrom, TrimTo: a.TrimTo,
	}
	reply, err := wire.AskOnce(ctx, s.primary, rowpb.PrimaryClient.Command,
		&rowpb.CommandRequest{Migration: s.config.Migration, Command: &rowpb.CommandRequest_AppendSpool{AppendSpool: message}})
	return side.Horizons{Cut: side.Stamp(reply.GetCut()), Highest: side.Stamp(reply.GetHighest())}, err
}

// ReadSpool implements side.Spooler.
func (s *Store) ReadSpool(ctx context.Context, epoch uint64, stream int, from uint64) (side.Parcel, error) {
	request := &rowpb.SpoolRequest{Migration: s.config.Migration, Epoch: epoch, Stream: new(uint32(stream)), From: from}
	reply, err := wire.Ask(ctx, s.primary, rowpb.PrimaryClient.ReadSpool, request)
	return side.Parcel{Number: reply.GetNumber(), Data: reply.GetData()}, err
}

// CloseSpool implements side.Spooler.
func (s *Store) CloseSpool(ctx context.Context, attempt uint64) error {
	_, err := s.command(ctx, &rowpb.CommandRequest{Command: &rowpb.CommandRequest_CloseSpool{CloseSpool: attempt}})
	return err
}

// DropSpool implements side.Spooler.
func (s *Store) DropSpool(ctx context.Context, epoch uint64) error {
	_, err := s.command(ctx, &rowpb.CommandRequest{Command: &rowpb.CommandRequest_DropSpool{DropSpool: epoch}})
	return err
}
