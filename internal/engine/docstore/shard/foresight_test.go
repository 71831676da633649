package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// One twin reads each command's keys some steps early, and settles intents on what it read for them. The other never does.
func TestKeysThatAreReadEarlyChangeNoOutcome(t *testing.T) {
	const keys, ahead = 400, 4
	for seed := range uint64(8) {
		w, random := newTwins(t), rand.New(rand.NewPCG(seed, 0))
		for from := 0; from < keys; from += 50 {
			w.loadRun(from, from+50)
		}
		w.run(&pb.Command{Kind: &pb.Command_MoveFence{MoveFence: wire.FenceMessage(side.Fence{Attempt: 1, Step: side.Live})}})
		var coming []*pb.Command
		for step := range 120 {
			execute := new(pb.Execute)
			for i := range 30 {
				item := wire.Item{Kind: []wire.Kind{wire.Get, wire.Put, wire.Upsert, wire.Delete}[random.IntN(4)], Collection: []byte("c"), Key: keyOf(random.IntN(keys))}
				if item.Kind == wire.Put || item.Kind == wire.Upsert {
					item.Body = counter(random.Int64())
				}
				id := wire.TxnID{byte(step), byte(i)}
				execute.Items, execute.Parts = wire.Items(execute.Items).Append(item), append(execute.Parts, &pb.Part{Id: id[:], Txns: 1})
			}
			command := &pb.Command{Kind: &pb.Command_Execute{Execute: execute}}
			if step%3 == 0 {
				command.Kind = &pb.Command_Intend{Intend: execute}
			}
			w.paged.Foresee(execute)
			if coming = append(coming, command); len(coming) > ahead {
				w.run(coming[0])
				settle := new(pb.Settle)
				for _, part := range coming[0].GetIntend().GetParts() {
					settle.Add(wire.TxnID(part.Id), random.IntN(4) > 0, 0)
				}
				if coming = coming[1:]; len(settle.Commit) > 0 {
					coming = append(coming, &pb.Command{Kind: &pb.Command_Settle{Settle: settle}})
				}
			}
			if w.plain.upheavals.Add(1); random.IntN(15) == 0 {
				w.paged.reclaimNow()
			}
		}
		w.compare()
	}
}
