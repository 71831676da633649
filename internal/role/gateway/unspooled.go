package gateway

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/side"
)

// cutPeriod is how often a gateway with max_unspooled reads the source's cut.
const cutPeriod = 250 * time.Millisecond

// followCut keeps writableUntil at the cut's time plus max_unspooled, until ctx ends. It asks the source itself, and so needs no control node.
func (g *gateway) followCut(ctx context.Context) {
	var last side.Stamp
	for retry.Sleep(ctx, cutPeriod) == nil {
		v := g.view.Load()
		if !v.limitsUnspooled(v.live.Load()) {
			g.writableUntil.Store(nil)
			last = 0
			continue
		}
		limit := v.plan.File.Target.MaxUnspooled
		g.writableUntil.CompareAndSwap(nil, new(time.Now().Add(limit))) // a cutover has no cut at first
		if cut := g.readCut(ctx, v); cut > last {
			// A stamp tells only its second, by a clock that may be ahead.
			age := max(time.Since(cut.Time())-time.Second, 0)
			g.writableUntil.Store(new(time.Now().Add(limit - age)))
			last = cut
		}
	}
}

func (v *view) limitsUnspooled(b *backend) bool {
	return v.hasBothSides() && b == v.sides[side.Target] && v.plan.File.Target.MaxUnspooled > 0
}

// readCut returns 0 if the source does not show it.
func (g *gateway) readCut(ctx context.Context, v *view) side.Stamp {
	ctx, cancel := context.WithTimeout(ctx, executeTimeout)
	defer cancel()
	source, target := v.sides[side.Source], v.sides[side.Target]
	source.inUse.RLock()
	defer source.inUse.RUnlock()
	if source.closed || !source.isOpen() || !target.isOpen() {
		return 0
	}
	route := g.routes.await(ctx, func(routeState) bool { return true })
	state, _ := source.side.As.Spooler.Spool(ctx, route.Attempt) // it then has no heads
	return state.Horizons(target.side.Layout().Shards).Cut
}

// refuseUnspooled fails for a write to a target that is too far ahead of the source's spool.
func (g *gateway) refuseUnspooled(v *view, t *txn, b *backend) *wire.Error {
	if until := g.writableUntil.Load(); until == nil || !t.migrated || !t.writes || !v.limitsUnspooled(b) || time.Now().Before(*until) {
		return nil
	}
	return wire.Errorf(wire.CodeOverloaded, "writes are refused while the source has stored none of the target's from the last %v, which is max_unspooled", v.plan.File.Target.MaxUnspooled)
}
