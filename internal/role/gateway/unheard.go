package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file keeps a live source served through what the control plane has not told of: an abort
// that the gateway has missed, and a change to a table that the plan has not followed, or never will.

// describePeriod is how often the gateway looks at tables that no plan follows.
const describePeriod = 3 * time.Second

// clues is what the sides' refusals have shown.
type clues struct {
	// aborted names a migration whose target was seen to have retired.
	aborted atomic.Pointer[string]
	altered atomic.Bool
}

// note takes a clue from a refusal, and returns the refusal to act on.
func (c *clues) note(from *backend, err error) error {
	if refused, ok := errors.AsType[*side.FencedError](err); ok && refused.Fence.Step == side.Retired && from.role == side.Target && from.migration != "" {
		c.aborted.Store(&from.migration)
	}
	if !errors.Is(err, side.ErrAltered) || !side.Refused(err) {
		return err
	}
	if !from.unplanned {
		c.altered.Store(true)
	}
	return fmt.Errorf("%w: %w", side.ErrUnavailable, side.ErrAltered)
}

// followClues changes the view by what the sides show, until ctx ends.
func (g *gateway) followClues(ctx context.Context) {
	var described time.Time
	for retry.Sleep(ctx, retryPause) == nil {
		v, altered, aborted := g.view.Load(), g.clues.altered.Swap(false), g.clues.aborted.Swap(nil)
		switch {
		case v.plan == nil:
		case v.stage == plan.Running && aborted != nil && *aborted == v.plan.Migration:
			g.replace(ctx, v, api.Route{Stage: plan.Ended, Live: side.Source}, nil)
			slog.Info("the target shows that the migration was aborted", "migration", *aborted)
		case v.live.Load().role == side.Source && (altered || v.unplanned() && time.Since(described) > describePeriod):
			described = time.Now()
			if tables, err := v.sides[side.Source].describe(ctx, record.Apart(v.plan.Tables), v.tables, v.stage == plan.Running); err == nil && !v.describes(tables) {
				g.replace(ctx, v, api.Route{Stage: v.stage, Live: side.Source}, tables)
			}
		}
	}
}

func (v *view) describes(tables []*record.Table) bool {
	return (tables == nil) == (v.described == nil) && slices.EqualFunc(tables, v.described, (*record.Table).SameShape)
}

// unplanned reports whether the source's tables may change with no new plan to follow. The row store's never do.
func (v *view) unplanned() bool {
	return v.described != nil || v.stage == plan.Ended && slices.ContainsFunc(v.plan.Tables, v.mayReachPostgres)
}

// describe returns some tables as the source now has them. One that it cannot describe stays as it was known,
// and one that is gone does so only with keepGone.
func (b *backend) describe(ctx context.Context, planned []*record.Table, known map[string]*record.Table, keepGone bool) ([]*record.Table, error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	source, err := b.await(ctx)
	if err != nil {
		return nil, err
	}
	found, problems, err := source.As.Catalog.Describe(ctx, record.Names(planned))
	tables := []*record.Table{}
	for _, t := range planned {
		gone := slices.ContainsFunc(problems, func(p side.Problem) bool { return p.Missing && p.Table == t.Name })
		if i := slices.IndexFunc(found, func(f *record.Table) bool { return f.Name == t.Name }); i >= 0 {
			tables = append(tables, found[i])
		} else if keepGone || !gone {
			tables = append(tables, cmp.Or(known[t.Name], t))
		}
	}
	return tables, err
}

// replace puts a view of the same plan in the place of old, unless a route has replaced that meanwhile.
func (g *gateway) replace(ctx context.Context, old *view, route api.Route, described []*record.Table) {
	g.adopting.Lock()
	defer g.adopting.Unlock()
	if g.view.Load() == old && (route.Stage != old.stage || old.live.Load().role == route.Live) {
		g.install(g.newView(ctx, route, old.plan, old, described))
	}
}
