package primary

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// current returns a state that holds every commit acknowledged before the call.
func (n *node) current(ctx context.Context) (*state, error) {
	if _, err := n.log.Barrier(ctx); err != nil {
		return nil, err
	}
	return n.state.Load(), nil
}

// lacks fails with side.ErrAhead if the log has lost an entry that a caller saw.
func (s *state) lacks(seen *rowpb.Point) error {
	if err := s.holds(seen.GetIndex(), seen.GetEpoch()); errors.Is(err, side.ErrAhead) {
		return err
	}
	return nil
}

// checkSeen is lacks for a caller that has not passed the barrier. The replica
// may only be behind its group, so it does before it refuses.
func (n *node) checkSeen(ctx context.Context, seen *rowpb.Point) (*rowpb.Refusal, error) {
	if n.state.Load().lacks(seen) == nil {
		return nil, nil
	}
	s, err := n.current(ctx)
	if err != nil {
		return nil, err
	}
	return wire.Refuse(s.lacks(seen)), nil
}

// Status returns the log's position, and the fence at that position.
func (n *node) Status(ctx context.Context, request *rowpb.StatusRequest) (*rowpb.StatusReply, error) {
	if group := request.Reach; group != nil && int(*group) < len(n.storage) {
		return &rowpb.StatusReply{Refusal: wire.Refuse(n.reach(ctx, int(*group)))}, nil
	}
	if leading := n.sequencer.Load(); leading == nil || !leading.named.Load() {
		return nil, n.notLeader()
	}
	s, err := n.current(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.lacks(request.Seen); err != nil {
		return &rowpb.StatusReply{Refusal: wire.Refuse(err)}, nil
	}
	reply := &rowpb.StatusReply{
		Refusal: wire.Refuse(n.lostData()), Head: s.point(s.index), CatalogIndex: s.catalogIndex,
		Migration: s.control.GetMigration(), Fence: s.control.GetFence(),
	}
	if request.Detailed {
		reply.Cursors = wire.FromCursors(s.cursors)
		reply.RetainedBytes = uint64(n.log.BytesAfter(s.retention.GetMigration()))
	}
	return reply, nil
}

// Catalog returns the store's identity, the storage nodes, the tables, and which of them are fenced.
func (n *node) Catalog(ctx context.Context, request *rowpb.CatalogRequest) (*rowpb.CatalogReply, error) {
	s, err := n.current(ctx)
	if err != nil {
		return nil, err
	}
	// Every worker and gateway asks at the start, on the link that production's writes use.
	_ = grpc.SetSendCompressor(ctx, transport.Compressor) // It fails only for a caller that cannot decompress.
	known := request.KnownTables
	guessed := request.GuessedTables > 0 && s.tables.Digest(int(request.GuessedTables)) == request.GuessedDigest
	if guessed {
		known = request.GuessedTables
	}
	return &rowpb.CatalogReply{
		CatalogIndex: s.catalogIndex, Storage: n.config.Topology.Storage, Copies: uint32(n.config.Topology.Copies),
		Tables: s.storedTables(int(known)), Guessed: guessed, Control: s.control, Identity: s.identity,
	}, nil
}
