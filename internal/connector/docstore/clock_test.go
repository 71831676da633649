package docstore

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// To a shard, a clock that was ahead and has been put right is the same as a gateway's that is behind.
func TestTransfersGoOnOnceAClockIsPutRight(t *testing.T) {
	b := openBank(t, 2, 1, 2)
	ahead := wire.NewTxnID(uint64(time.Now().Add(24 * time.Hour).UnixMicro()))
	for _, settle := range []*pb.Settle{{Demand: ahead[:]}, {ExpireBeforeMicros: ahead.Micros() + 1}} {
		b.must(b.settle(b.ctx, 1, &pb.Command{Kind: &pb.Command_Settle{Settle: settle}}))
	}
	transfer := []side.Txn{{b.add(0, -1), b.add(1, 1)}}
	for name, run := range map[string]func() error{
		"by itself": func() error {
			return b.executeAcross(b.ctx, 0, transfer, func(ctx context.Context, batch *spanningBatch) { b.coordinate(ctx, batch, true) })[0].Err
		},
		"through the sequencer": func() error { return b.ExecuteClass(b.ctx, sequenced, 0, transfer)[0].Err },
	} {
		if err := run(); !errors.Is(err, side.ErrUnavailable) {
			t.Fatalf("%s, the first transfer got %v", name, err)
		}
		b.eventually(run)
	}
	b.wantBalances(-2, 2)
}
