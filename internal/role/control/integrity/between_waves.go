package integrity

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// While no migration runs, a restore can put a store back in one that has ended.

// goneSourceInterval spares a source that may well have been given up.
const goneSourceInterval = 30 * time.Second

// sourceWatch is what one term has seen of the source since a migration ended.
type sourceWatch struct {
	// whole says that it was seen as the migrations had left it. One that was restored while no leader looked may be in use on purpose.
	whole bool
	// relapsed says that it has gone back since, and is not yet closed.
	relapsed bool
}

// keepSourceClosed closes again a source that goes back to before a finish, since the target serves those tables.
func (g *Guard) keepSourceClosed(ctx context.Context) {
	var watch sourceWatch
	for wait, failures := time.Duration(0), 0; retry.Sleep(ctx, wait) == nil; wait = min(fenceInterval*time.Duration(1+failures/10), goneSourceInterval) {
		if failures++; g.closeRestoredSource(ctx, &watch) == nil {
			failures = 0
		}
	}
}

func (g *Guard) closeRestoredSource(ctx context.Context, watch *sourceWatch) error {
	state := g.term.Latest()
	if state.Stage != plan.Ended || state.SourceLeft {
		*watch = sourceWatch{whole: state.Stage != plan.Ended}
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	p, err := g.term.Plan(ctx)
	if err != nil || p.Migration != state.Migration {
		return err
	}
	past, closed := p.PastAfter(state.Live), p.Closed
	if state.Live == side.Target {
		closed = slices.Concat(closed, record.Names(p.Tables))
	}
	if len(closed) == 0 {
		return nil
	}
	if !watch.relapsed {
		found, err := duty.Relapse(ctx, g.term.Open, p, side.Source, past)
		watch.whole = watch.whole || found == nil && err == nil
		if watch.relapsed = watch.whole && found != nil; !watch.relapsed {
			return err
		}
	}
	err = g.term.Reclose(ctx, p, past, closed, func(context.Context) error {
		if g.term.Latest().Migration != state.Migration {
			return migration.ErrOvertaken
		}
		return nil
	})
	if err != nil {
		return err
	}
	if found, err := duty.Relapse(ctx, g.term.Open, p, side.Source, past); found != nil || err != nil {
		return err // an aborted migration has it closed, which only the operator ends
	}
	watch.relapsed = false
	_, err = g.term.Apply(ctx, migration.Noted{Text: "closed the source again, which had gone back into an ended migration; what its moved tables took meanwhile is not on the target"})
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
