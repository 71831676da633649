package mongo

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestFinishedWaveIsServedWhileTheNextIsHalfPrepared(t *testing.T) {
	onEachTopology(t, func(t *testing.T, c *mongotest.Cluster) {
		rates := accounts()
		rates.Name = "rates"
		f := newFixture(t, c, accounts(), rates)
		moved, rates := f.config.Tables[0], f.config.Tables[1]
		f.nextWave("first", moved).live()
		f.ok(f.side.Retire(f.ctx, true))
		f.nextWave("second", rates)
		v, err := f.side.View(f.ctx)
		f.ok(err)
		f.okay(f.side.takeOver(f.ctx, v)) // and Prepare gets no further

		f.config.Migration, f.config.Tables = "", nil
		for i, gateway := range []*Side{f.open(), f.side} {
			id := int64(i + 1)
			put := record.Op{Kind: record.Put, Table: moved, Key: f.key(id), Row: account(id, 1, "")}
			f.ok(gateway.Execute(f.ctx, 0, []side.Txn{{put}})[0].Err)
		}
		f.copying().copied().wantRows()
	})
}
