package docstore

import (
	"context"
	"fmt"

	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// Engine implements side.Witnessed.
func (*Side) Engine() string { return Scheme }

// Identify names the store by the migration that filled it, since it is served in
// no other way, and by its number of shards. The marks tell one shard from another.
func (s *Side) Identify(context.Context) (string, error) {
	return fmt.Sprintf("%s of %d shards (%s)", Scheme, len(s.groups), s.place), nil
}

func askTopology(ctx context.Context, network *transport.Network, seeds ...string) (topology *pb.Topology, err error) {
	err = raftlog.NewGroup(network, seeds).CallAny(ctx, 0, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		topology, err = pb.NewShardClient(conn).GetTopology(ctx, new(pb.Empty))
		return err
	})
	return topology, err
}

func (s *Side) topologyAt(ctx context.Context, seed string) (string, error) {
	topology, err := askTopology(ctx, s.network, seed)
	return topology.String(), err
}

// RunsSince implements side.Witnessed.
func (s *Side) RunsSince(ctx context.Context, shard int, seen side.Mark) bool {
	return s.groups[shard].RunsSince(ctx, seen.Commit)
}
