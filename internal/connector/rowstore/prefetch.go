package rowstore

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

const (
	// With prefetchGroups or more, the primary would make a call for nearly each
	// row that it lacks. There are many gateways, so they make those calls.
	prefetchGroups = 16
	// prefetchTimeout leaves the rows of a slow group to the primary, which may have them.
	prefetchTimeout = 750 * time.Millisecond
	// A prompt batch waits stragglerGrace for a few late groups. Asking those again also
	// shows TCP a lost segment, which it would otherwise send again only after 200 ms.
	stragglerGrace = 40 * time.Millisecond
)

// prefetch reads the rows that transactions need and that the primary may lack, as
// far as they can be had, for a request. It returns the transactions to send with it.
func (e *execution) prefetch(ctx context.Context, which []int, request *rowpb.ExecuteRequest) (send []int) {
	at := e.store.fetchAt.Load()
	if at == nil {
		return which
	}
	get, cached := wire.Get{View: &rowpb.View{At: at}, Quick: true, Room: side.NewRoom(min(e.room.Left(), requestBytes))}, make([]bool, len(which))
	for place, i := range which {
		cached[place] = e.isCached(i, at.Index)
		for j, op := range e.txns[i] {
			if wire.NeedsRow(op.Kind) && !cached[place] {
				get.Add(e.tables[i][j], op.Key)
			}
		}
	}
	timeout := prefetchTimeout
	if e.prompt {
		timeout, get.Grace = wire.PromptTimeout, stragglerGrace
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	got, asked := get.Run(ctx, e.store.storage), 0
	for place, i := range which {
		rows, failure := record.Pack(request.Fetched), error(nil)
		for _, op := range e.txns[i] {
			if !wire.NeedsRow(op.Kind) {
				continue
			}
			row := record.Row{} // not read
			if !cached[place] {
				if err := got.ErrAt(asked); err != nil && !errors.Is(err, side.ErrNoRoom) {
					failure = err
				} else if err == nil && len(rows)+len(got.Rows[asked]) <= requestBytes {
					row = got.Rows[asked]
				}
				asked++
			}
			rows = rows.Append(row)
		}
		if failure != nil && e.prompt {
			e.outcomes[i].Err = wire.Unavailable(failure)
			continue
		}
		request.Fetched, send = rows, append(send, i)
	}
	if got.High > 0 {
		request.FetchedAt = &rowpb.Point{Index: got.Low, Epoch: at.Epoch}
	}
	return send
}

// isCached guesses whether the primary's cache, which has all writes after floor, has every row that a transaction needs.
func (e *execution) isCached(i int, floor uint64) bool {
	for j, op := range e.txns[i] {
		if wire.NeedsRow(op.Kind) && e.store.written.index(e.tables[i][j], op.Key) <= floor {
			return false
		}
	}
	return true
}
