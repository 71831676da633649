package shard

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestTransfersGoOnOnceAClockIsPutRight(t *testing.T) {
	r := prepared(t)
	r.run(&pb.Command{Kind: &pb.Command_MoveFence{MoveFence: wire.FenceMessage(side.Fence{Attempt: 1, Step: side.Live})}})
	admits := func(key string) bool {
		id := wire.NewTxnID()
		r.run(&pb.Command{Kind: &pb.Command_Intend{Intend: &pb.Execute{
			Items: op(wire.Put, key, counter(1)).Items,
			Parts: []*pb.Part{{Id: id[:], Txns: 1, Shards: []uint32{0}}},
		}}})
		return r.pending.intents[id] != nil
	}
	if !admits("before") {
		t.Fatal("a transfer was refused before any clock was wrong")
	}
	var ahead wire.TxnID
	binary.BigEndian.PutUint64(ahead[:], uint64(time.Now().Add(24*time.Hour).UnixMicro()))
	r.run(&pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{Demand: ahead[:]}}})
	r.run(&pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{ExpireBeforeMicros: ahead.Micros() + 1}}})
	var verdict error
	if !admits("after") {
		verdict = errors.New("a transfer with the right time is refused")
	}
	knownbug.Expect(t, "a clock that was ahead leaves a shard refusing transfers", "is refused", verdict)
}
