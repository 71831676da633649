package docstore

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

// setClock puts one shard's clock far ahead of the others'.
func (b *bank) setClock(shard int, ahead time.Duration) side.Stamp {
	stamp := side.StampAt(time.Now().Add(ahead))
	b.must(b.settle(b.ctx, shard, &pb.Command{Clock: uint64(stamp), Kind: &pb.Command_Settle{Settle: new(pb.Settle)}}))
	return stamp
}

func TestATransferThatItsShardsSettleBetweenThemHasOneStamp(t *testing.T) {
	for name, abandon := range map[string]func(*bank) (parts int){
		"two rounds": func(b *bank) int { b.stall(1, 0, beforeSettling); return 2 },
		"one round": func(b *bank) int {
			b.must(b.payInOneRound(func(_ int, command *pb.Command, send func() (*pb.Result, error)) (*pb.Result, error) {
				if command.GetIntend() == nil {
					return nil, errLost
				}
				return send()
			}))
			return 3
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := openBank(t, 3, 1, 3)
			heads, err := side.Heads(b.ctx, side.Of(b.Side))
			b.must(err)
			ahead := b.setClock(1, time.Hour)
			want := abandon(b)
			later := b.setClock(1, 2*time.Hour)
			var parts []side.Change
			for shard := range 3 {
				log, err := b.OpenLog(b.ctx, side.LogRequest{Stream: shard, After: heads[shard], Stamps: &side.Stamping{Highest: func() side.Stamp { return later }}})
				b.must(err)
				defer log.Close()
				for batch := (side.LogBatch{}); batch.Horizon < later; parts = append(parts, batch.Changes...) {
					batch, err = log.Next(b.ctx)
					b.must(err)
				}
			}
			if len(parts) != want || slices.ContainsFunc(parts, func(c side.Change) bool { return c.Order != parts[0].Order || c.Txn != parts[0].Txn || c.Order < ahead }) {
				t.Errorf("up to a later horizon, the logs have %+v", parts)
			}
		})
	}
}
