package mongo

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// BenchmarkExecute times a gateway's calls: one transaction at a time, and batches from several queues at once.
func BenchmarkExecute(b *testing.B) {
	benchOnEachTopology(b, func(b *testing.B, c *mongotest.Cluster) {
		f := newFixture(b, c).granted().live()
		for name, op := range map[string]func(id int64) record.Op{
			"get": func(id int64) record.Op { return f.op(record.Get, id, nil) },
			"put": func(id int64) record.Op { return f.op(record.Put, id, account(id, 0, "x")) },
		} {
			run := func(_, from, to int) error {
				var txns []side.Txn
				for id := from; id < to; id++ {
					txns = append(txns, side.Txn{op(int64(id))})
				}
				return f.side.Execute(f.ctx, f.attempt, txns)[0].Err
			}
			b.Run(name+"/alone", func(b *testing.B) {
				f.measure(b, func() {
					for id := range b.N {
						f.ok(run(0, id, id+1))
					}
				})
			})
			const batch = 50
			b.Run(fmt.Sprint(name, "/batches of ", batch), func(b *testing.B) { f.measure(b, func() { f.share(b.N, batch, run) }) })
		}
	})
}
