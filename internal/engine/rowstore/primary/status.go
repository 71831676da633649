package primary

import (
	"context"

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

// Status returns the log's position, and the fence at that position.
func (n *node) Status(ctx context.Context, request *rowpb.StatusRequest) (*rowpb.StatusReply, error) {
	if n.sequencer.Load() == nil {
		return nil, n.notLeader()
	}
	s, err := n.current(ctx)
	if err != nil {
		return nil, err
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

// Catalog returns the storage nodes, the tables, and which of them are fenced.
func (n *node) Catalog(ctx context.Context, request *rowpb.CatalogRequest) (*rowpb.CatalogReply, error) {
	s, err := n.current(ctx)
	if err != nil {
		return nil, err
	}
	return &rowpb.CatalogReply{
		CatalogIndex: s.catalogIndex, Storage: n.config.Topology.Storage, Copies: uint32(n.config.Topology.Copies),
		Tables: s.storedTables(int(request.KnownTables)), Control: s.control,
	}, nil
}
