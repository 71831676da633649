package integrity

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// While no migration runs, a restore can put a store back in one that has ended.

// goneStoreInterval spares a store that may well have been given up.
const goneStoreInterval = 30 * time.Second

// watch repeats a look at a store that no migration is using, and less often while that fails.
func (g *Guard) watch(ctx context.Context, what string, look func() error) {
	loop := g.term.Rounds.Join(what)
	defer loop.Leave()
	for wait, failures := time.Duration(0), 0; loop.Next(ctx, wait) == nil; wait = min(fenceInterval*time.Duration(1+failures/10), goneStoreInterval) {
		if failures++; look() == nil {
			failures = 0
		}
	}
}

// keepSourceClosed closes again a source that goes back to before a finish, since the target serves those tables.
// It also finishes a closing that is on record, whoever began it, and whether or not a migration runs.
func (g *Guard) keepSourceClosed(ctx context.Context) {
	g.watch(ctx, "keep the source closed", func() error {
		err := g.noticeRelapse(ctx)
		if err == nil {
			err = g.finishReclosing(ctx)
			g.term.Keep(ctx, "close the source's moved tables again", err)
		}
		return err
	})
}

func (g *Guard) keepFormerClosed(ctx context.Context) {
	const what = "close the source's former primary"
	g.watch(ctx, what, func() error {
		err := g.term.CloseFormer(ctx)
		g.term.Keep(ctx, what, err)
		return err
	})
}

// keepLogDropped drops an ended migration's hold on the source's log, which a standby that is promoted may bring back.
func (g *Guard) keepLogDropped(ctx context.Context) {
	for retry.Sleep(ctx, tendingInterval) == nil {
		_ = g.dropEndedLog(ctx) // The source may be gone for good.
	}
}

func (g *Guard) dropEndedLog(ctx context.Context) error {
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
	source, err := g.term.Open(ctx, p.Config(side.Source))
	if err != nil {
		return err
	}
	defer source.Close()
	if source.As.LogTender == nil {
		return nil
	}
	return source.DropLog(ctx, 0)
}

// noticeRelapse puts on record a source that has gone back to before a finish.
func (g *Guard) noticeRelapse(ctx context.Context) error {
	state := g.term.Latest()
	if state.Stage != plan.Ended || state.SourceLeft || state.Reclosing {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	p, err := g.term.Plan(ctx)
	if err != nil || p.Migration != state.Migration || len(p.ClosedAfter(state.Live)) == 0 {
		return err
	}
	config := p.Config(side.Source)
	config.Migration, config.Tables = "", nil
	source, err := g.term.Open(ctx, config)
	if err != nil {
		return err
	}
	defer source.Close()
	// A backup from before a wave's start has no fence of it, so only the tables can tell.
	undone, err := g.sight(ctx, source, p.ClosedAfter(state.Live), func(undone bool) bool { return !undone })
	if err != nil {
		return err
	} else if !undone {
		if found, err := duty.Relapse(ctx, g.term.Open, p, side.Source, p.PastAfter(state.State)); found == nil {
			return err
		}
	}
	_, err = g.term.Apply(ctx, migration.Reclosing{Migration: state.Migration})
	return err
}

// sight reports whether a restore has opened one of the source's tables since the stored sighting, and replaces that if told to.
func (g *Guard) sight(ctx context.Context, source side.Side, names []string, replace func(undone bool) bool) (undone bool, _ error) {
	if source.As.Recloser == nil {
		return false, nil
	}
	g.sighting.Lock()
	defer g.sighting.Unlock()
	stored, err := g.term.LoadSighting(ctx, "")
	if err != nil {
		return false, err
	}
	seen, undone, err := source.As.Recloser.Sight(ctx, names, stored)
	if err == nil && seen != stored && replace(undone) {
		err = g.term.SaveSighting(ctx, "", seen)
	}
	return undone, err
}

func (g *Guard) finishReclosing(ctx context.Context) error {
	state := g.term.Latest()
	if !state.Reclosing || state.SourceLeft {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	p, err := g.term.Plan(ctx)
	if err != nil || p.Migration != state.Migration {
		return err
	}
	if err := g.term.RecloseFinished(ctx, p, state.State); err != nil {
		return err
	}
	past, _ := duty.Ended(p, state.State)
	if found, err := duty.Relapse(ctx, g.term.Open, p, side.Source, past); found != nil || err != nil {
		return err // an aborted migration has it closed, which only the operator ends
	}
	_, err = g.term.Apply(ctx, migration.Reclosing{Migration: state.Migration, Done: true})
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
		if past, _ := duty.Relapse(ctx, g.term.Open, p, role, p.PastAfter(state.State)); past != nil {
			texts[role] = fmt.Sprintf("the %s has gone back to before the end of migration %s, as after a restore", role, past.Migration)
		}
	}
	return texts
}
