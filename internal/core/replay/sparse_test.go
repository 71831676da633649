package replay_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

func TestRowsOfManyNullsAreBatchedByTheSizeOfTheirDocuments(t *testing.T) {
	const nulls, nameBytes, rows = 1000, 24, 1000
	story(t, memside.Options{BatchChanges: 10}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		for i := range nulls {
			p.Table.Columns = append(p.Table.Columns, record.Column{Name: fmt.Sprintf("%0*d", nameBytes, i), Type: record.Int64})
		}
		var most, all atomic.Int64
		resume := make(chan struct{})
		p.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
			if batch, ok := call.Request.(side.Batch); ok {
				<-resume
				most.Store(max(most.Load(), int64(len(batch.Changes))))
				all.Add(int64(len(batch.Changes)))
			}
			return deliver(ctx)
		})
		own(t, p)
		for id := range int64(rows) {
			row := p.Row(id, 1)
			for range nulls {
				row = row.Append(record.Value{})
			}
			p.Source.Write(p.Table, p.Key(id), row)
		}
		time.Sleep(aWhile)
		close(resume)
		time.Sleep(10 * aWhile)
		if all.Load() != rows || int(most.Load())*nulls*nameBytes > replay.BatchBytes(1) {
			t.Errorf("%d rows were applied, and one batch had %d", all.Load(), most.Load())
		}
	})
}
