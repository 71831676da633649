package integrity

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// While no migration runs, a restore can put a store back in one that has ended.

// goneSourceInterval spares a source that may well have been given up.
const goneSourceInterval = 30 * time.Second

// keepSourceClosed closes again a source that has gone back to before a finish, since the target serves those tables.
func (g *Guard) keepSourceClosed(ctx context.Context) {
	for wait, failures := fenceInterval, 0; retry.Sleep(ctx, wait) == nil; wait = min(fenceInterval*time.Duration(1+failures/10), goneSourceInterval) {
		if failures++; g.closeRestoredSource(ctx) == nil {
			failures = 0
		}
	}
}

func (g *Guard) closeRestoredSource(ctx context.Context) error {
	state := g.term.Latest()
	if state.Stage != plan.Ended || state.SourceLeft {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	p, err := g.term.Plan(ctx)
	if err != nil || p.Migration != state.Migration {
		return err
	}
	finished := slices.DeleteFunc(p.PastAfter(state.Live), func(past plan.Past) bool { return past.Live != side.Target })
	if past, err := duty.Relapse(ctx, g.term.Open, p, side.Source, finished); past == nil {
		return err
	}
	if _, err := duty.EndAgain(ctx, g.term.Open, p, side.Source, finished, false); err != nil {
		return err
	}
	_, err = g.term.Apply(ctx, migration.Noted{Text: "closed the source again, which had gone back to before a finish; what it took meanwhile is not on the target"})
	return err
}

// Relapses says which sides are seen to be in a migration that has ended. One that does not answer may be gone for good.
func (g *Guard) Relapses(ctx context.Context) map[side.Role]string {
	state, texts := g.term.Latest(), map[side.Role]string{}
	if state.Stage != plan.Ended {
		return nil
	}
	p, err := g.term.Plan(ctx)
	if err != nil {
		return nil
	}
	for _, role := range []side.Role{side.Source, side.Target} {
		if past, _ := duty.Relapse(ctx, g.term.Open, p, role, p.PastAfter(state.Live)); past != nil {
			texts[role] = fmt.Sprintf("the %s has gone back to before the end of migration %s, as after a restore", role, past.Migration)
		}
	}
	return texts
}
