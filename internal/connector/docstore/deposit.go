package docstore

import (
	"context"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

// Deposit implements side.Holder, on the first shard.
func (s *Side) Deposit(ctx context.Context, order uint64, sealed []byte) error {
	return s.settle(ctx, 0, &pb.Command{Kind: &pb.Command_Deposit{Deposit: &pb.Deposit{Migration: s.migration, Order: order, Sealed: sealed}}})
}

// Deposits implements side.Holder.
func (s *Side) Deposits(ctx context.Context) (map[string][]byte, error) {
	reply, err := ask(ctx, s, 0, pb.ShardClient.Status, &pb.StatusRequest{WithDeposits: true})
	found := map[string][]byte{}
	for _, d := range reply.GetDeposits() {
		found[d.Migration] = d.Sealed
	}
	return found, err
}
