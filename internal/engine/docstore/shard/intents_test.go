package shard

import (
	"bytes"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// A chase asks the decider to commit, and a coordinator's abort may be ahead of that in the log.
func TestAReadTakesAnIntentsEffectsOnlyOnceItsCommitIsCertain(t *testing.T) {
	r, id, written := prepared(t), wire.NewTxnID(1), counter(0x1122334455)
	r.run(&pb.Command{Kind: &pb.Command_MoveFence{MoveFence: wire.FenceMessage(side.Fence{Attempt: 1, Step: side.Live})}})
	r.run(&pb.Command{Kind: &pb.Command_Intend{Intend: &pb.Execute{
		Items: wire.Items(nil).Append(wire.Item{Kind: wire.Put, Collection: []byte("c"), Key: []byte("k"), Body: written}),
		Parts: []*pb.Part{{Id: id[:], Txns: 1, Shards: []uint32{0}}},
	}}})
	seen := func() bool {
		get := wire.Items(nil).Append(wire.Item{Kind: wire.Get, Collection: []byte("c"), Key: []byte("k")})
		result, err := r.Read(&pb.Command{Kind: &pb.Command_Execute{Execute: &pb.Execute{Items: get}}}, 0)
		must(t, err)
		return bytes.Contains(result.Outcomes, written)
	}
	if r.BeginSettling(&pb.Settle{Commit: id[:], Demand: id[:]}); seen() {
		t.Error("a read took the effects of a transaction that may yet be aborted")
	}
	if r.BeginSettling(&pb.Settle{Commit: id[:]}); !seen() {
		t.Error("a read did not take the effects of a transaction that has committed")
	}
}
