package rowstore

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
	"github.com/tidemark/tidemark/internal/record"
)

const (
	// With prefetchGroups or more, the primary would make a call for nearly each
	// row that it lacks. There are many gateways, so they make those calls.
	prefetchGroups = 16
	// prefetchTimeout leaves the rows of a slow group to the primary, which may have them.
	prefetchTimeout = time.Second
)

// prefetch adds to a request the rows that its transactions need, as far as they can be had.
func (e *execution) prefetch(ctx context.Context, which []int, request *rowpb.ExecuteRequest) {
	at := e.store.fetchAt.Load()
	if at == nil {
		return
	}
	get := wire.Get{View: &rowpb.View{At: at}, Quick: true, MaxBytes: requestBytes}
	for _, i := range which {
		for j, op := range e.txns[i] {
			if wire.NeedsRow(op.Kind) {
				get.Add(e.tables[i][j], op.Key)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, prefetchTimeout)
	defer cancel()
	got := get.Run(ctx, e.store.storage)
	var rows record.Pack
	for i, row := range got.Rows {
		if got.ErrAt(i) != nil || len(rows)+len(row) > requestBytes {
			row = record.Row{}
		}
		rows = rows.Append(row)
	}
	request.Fetched, request.FetchedAt = rows, &rowpb.Point{Index: got.Low, Epoch: at.Epoch}
}
