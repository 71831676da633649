package primary

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// fetch reads, in one batch, the rows of the transactions that missed the cache.
func (n *node) fetch(ctx context.Context, c *call) {
	get := wire.Get{View: &rowpb.View{At: c.fetchAt}, Quick: true, Room: side.NewRoom(c.roomBytes)}
	var wanted []*op
	var owners []*txn
	for i := range c.txns {
		t := &c.txns[i]
		for j := 0; t.missed && !t.settled() && j < len(t.ops); j++ {
			if o := &t.ops[j]; wire.NeedsRow(o.Flags.Kind()) {
				get.Add(o.table, o.Address.Key())
				wanted, owners = append(wanted, o), append(owners, t)
			}
		}
	}
	if len(wanted) == 0 {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, c.fetchBy)
	defer cancel()
	got := get.Run(ctx, n.storage)
	for i, t := range owners {
		wanted[i].fetched, t.fetchedAt, t.missed = got.Rows[i], got.Low, false
		if got.ErrAt(i) != nil {
			n.noteFailure(wanted[i].table.GroupOf(wanted[i].Address.Key()))
		}
		if err := got.RefusalAt(i); err != nil {
			t.err = err
		}
	}
}

// canUse reports whether rows that a caller read at a point are of this log and
// of its tables. Whether they are recent enough is found out when they are used.
func (s *state) canUse(at *rowpb.Point) bool {
	return at != nil && at.Epoch == s.epochAt(s.index) && s.catalogIndex <= at.Index && at.Index <= s.index
}

// takeFetched gives transactions the rows that their caller has read.
func takeFetched(txns []txn, rows record.Pack, index uint64) (err error) {
	for i := range txns {
		t, whole := &txns[i], true
		for j := range t.ops {
			o := &t.ops[j]
			if !wire.NeedsRow(o.Flags.Kind()) {
				continue
			}
			if o.fetched, rows, err = rows.Next(); err != nil {
				return err
			}
			whole = whole && (o.fetched == nil || len(o.fetched) > 0)
		}
		if whole {
			t.fetchedAt = index
		}
	}
	return nil
}
