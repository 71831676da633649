package stranded

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spool"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// gather reads what the spool has above the cut, and then the rest of the target's log. It notes on the list what it finds lost.
func (k *Keeper) gather(ctx context.Context, now schedule.Situation, list *plan.StrandedList) (*gathering, error) {
	rescue := now.State.Rescue
	found := &gathering{after: max(rescue.Cut, rescue.Passed), maxBytes: k.listBytes}
	stored := spool.Spool{Source: now.Sides.Source, Tables: now.Sides.Tables, State: &plan.State{Epoch: rescue.Epoch, Origin: plan.Origin{Positions: rescue.Origin}}}
	// A stream that has lost data gives out its positions again, so that comes first.
	if err := noteGap(list, 0, k.warden.InspectLeft(ctx, now.Sides)); err != nil {
		return nil, err
	}
	for stream := range len(rescue.Origin) {
		spooled, err := stored.Read(ctx, stream, func(changes []side.Change) error { found.add(changes); return nil })
		if err != nil {
			return nil, err
		}
		rest := duty.Stretch{LogRequest: side.LogRequest{Stream: stream, After: spooled, Stamps: &side.Stamping{}}, Through: now.State.Origin.Frozen[stream]}
		if err = read(ctx, now.Sides.Target, rest, found.add); rest.Through.Before(spooled) {
			err = side.ErrAhead
		}
		if err := noteGap(list, stream, err); err != nil {
			return nil, err
		}
		list.Thinned = thinnedAfter(now.Sides.Target, spooled)
	}
	return found, nil
}

// thinnedAfter reports whether a log that has been read from a position has left out writes that later ones replaced.
func thinnedAfter(target side.Side, from side.Position) bool {
	if target.As.Skipper == nil {
		return false
	}
	later, skips := target.As.Skipper.SkippedFor()
	return skips && from.Before(later)
}

// gathering collects the changes that are stamped after one stamp, or as many of the first as fit.
// Each stream's changes must come in their order.
type gathering struct {
	after side.Stamp
	// through is 0 until some have been left out.
	through         side.Stamp
	changes         []side.Change
	bytes, maxBytes int
}

func (g *gathering) add(changes []side.Change) {
	for _, c := range changes {
		if c.Order > g.after && (g.through == 0 || c.Order <= g.through) {
			c.Key, c.Row = slices.Clone(c.Key), slices.Clone(c.Row) // They may point into a whole batch.
			g.changes, g.bytes = append(g.changes, c), g.bytes+c.Bytes()
		}
	}
	if g.bytes > g.maxBytes {
		g.shed()
	}
}

// shed leaves the later half of the stamps to the next list. One stamp is never cut, however much it has.
func (g *gathering) shed() {
	stamps := make([]side.Stamp, len(g.changes))
	for i, c := range g.changes {
		stamps[i] = c.Order
	}
	slices.Sort(stamps)
	if stamps = slices.Compact(stamps); len(stamps) == 1 {
		g.maxBytes = 2 * g.bytes
		return
	}
	all := g.changes
	g.through, g.changes, g.bytes = stamps[len(stamps)/2-1], nil, 0
	g.add(all)
}

// transaction is the changes of one, and those that wrote its keys before it did.
type transaction struct {
	changes []side.Change
	follows []*transaction
	placed  bool
}

// transactions returns the changes by transaction. The order is that of their stamps, and for each key that of its writes.
func (g *gathering) transactions() (ordered [][]side.Change) {
	var all []*transaction
	byID, writers := map[uint64]*transaction{}, map[side.RowID]*transaction{}
	for _, c := range g.changes {
		t := byID[c.Txn]
		if t == nil || c.Txn == 0 {
			t = new(transaction)
			byID[c.Txn], all = t, append(all, t)
		}
		row := side.IDOf(c.Table, c.Key)
		if earlier := writers[row]; earlier != nil && earlier != t {
			t.follows = append(t.follows, earlier)
		}
		t.changes, writers[row] = append(t.changes, c), t
	}
	var place func(...*transaction)
	place = func(some ...*transaction) {
		for _, t := range some {
			if !t.placed {
				t.placed = true
				place(t.follows...)
				ordered = append(ordered, t.changes)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *transaction) int { return cmp.Compare(a.changes[0].Order, b.changes[0].Order) })
	place(all...)
	return ordered
}
