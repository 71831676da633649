package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// BenchmarkKey times one key of a batch of 64, on a replica that has 200,000 documents in pages and as many in Pebble.
func BenchmarkKey(b *testing.B) {
	const documents, batch, loadRows = 200_000, 64, 2000
	l, document, random := openLogged(b, b.TempDir()), padded(0, 280), rand.New(rand.NewPCG(1, 2))
	run := func(command *pb.Command) {
		if err, refused := l.apply(encode(b, command)).(error); refused {
			b.Fatal(err)
		}
		l.log = nil
	}
	items := func(kind wire.Kind, count int, number func() int) (items wire.Items) {
		for range count {
			item := wire.Item{Kind: kind, Collection: []byte("c"), Key: fmt.Appendf(nil, "%010d", number())}
			if kind != wire.Get {
				item.Body = document
			}
			items = items.Append(item)
		}
		return items
	}
	run(&pb.Command{Kind: &pb.Command_Prepare{Prepare: &pb.Declare{Collections: []*pb.Collection{{Name: "c", IdTypes: []string{"text"}}}}}})
	for _, step := range []side.GateStep{side.GateWiped, side.GateOpen} {
		run(&pb.Command{Kind: &pb.Command_MoveGates{MoveGates: &pb.MoveGates{Collections: []string{"c"}, Generation: 1, Step: uint32(step)}}})
	}
	last := -2
	next := func() int { last += 2; return last }
	load := func() {
		run(&pb.Command{Kind: &pb.Command_Load{Load: &pb.Load{Collection: "c", Generation: 1, Items: items(wire.Put, loadRows, next)}}})
	}
	execute := func(items wire.Items) *pb.Command {
		return &pb.Command{Kind: &pb.Command_Execute{Execute: &pb.Execute{Items: items}}}
	}
	for range documents / loadRows {
		load()
	}
	for range documents / loadRows {
		run(&pb.Command{Kind: &pb.Command_Tamper{Tamper: &pb.Tamper{Items: items(wire.Put, loadRows, next)}}})
	}
	each := func(name string, keys int, do func()) {
		must(b, l.Flush())
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*keys), "ns/key")
		})
	}
	each("load", loadRows, load)
	run(&pb.Command{Kind: &pb.Command_MoveFence{MoveFence: wire.FenceMessage(side.Fence{Attempt: 1, Step: side.Sealed})}})
	run(&pb.Command{Kind: &pb.Command_MoveFence{MoveFence: wire.FenceMessage(side.Fence{Attempt: 1, Step: side.Live})}})
	anyOf := func(first int) func() int { return func() int { return first + 2*random.IntN(documents) } }
	read := func(number func() int) func() {
		return func() {
			_, err := l.Read(execute(items(wire.Get, batch, number)), 0)
			must(b, err)
		}
	}
	each("hit in a page", batch, read(anyOf(0)))
	each("hit in Pebble", batch, read(anyOf(2*documents)))
	each("miss in a page", batch, read(anyOf(1)))
	each("miss in Pebble", batch, read(anyOf(2*documents+1)))
	// What a miss would add if it checked a sum of the keys of a range of 32.
	walk := func(first int) func() {
		return func() {
			now := l.db.NewSnapshot()
			for range batch {
				from := first + 64*random.IntN(documents/32)
				var sum uint64
				span := &pb.Span{Collection: "c", From: fmt.Appendf(nil, "%010d", from), To: fmt.Appendf(nil, "%010d", from+64)}
				_, err := documentSpace.span(span).documents(now, false, func(key []byte, _ found) bool { sum += checksum(key, nil); return true })
				must(b, err)
			}
			must(b, now.Close())
		}
	}
	each("range in a page", batch, walk(0))
	each("range in Pebble", batch, walk(2*documents))
	each("update", batch, func() { run(execute(items(wire.Put, batch, anyOf(2*documents)))) })
	each("insert", batch, func() { run(execute(items(wire.Insert, batch, next))) })
}
