package leader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// findPast completes a plan of v0.3.0, which names neither the earlier migrations nor the tables that they closed.
// Nothing could end them again after a restore. It goes on quietly while a side does not answer, since that may be gone for good.
func (l *Leader) findPast(ctx context.Context, steps *duty.Steps) error {
	steps.Delegate()
	return leftSidePace.Until(ctx, func() (bool, error) {
		err := errors.Join(l.completePlan(ctx), l.findPartial(ctx), l.findExpressions(ctx))
		if err != nil {
			slog.Debug("cannot read the earlier migrations from the databases", "error", err)
		}
		return err == nil, nil
	})
}

// findPartial revises a plan of v0.5.0 or earlier whose file may leave tables on the source.
func (l *Leader) findPartial(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	p, err := l.term.Plan(ctx)
	if state := l.term.Latest(); err != nil || p.Partial != nil || state.Stage == plan.Ended && state.Live == side.Source {
		return err
	}
	if err = l.notePartial(ctx, p); err == nil && len(p.File.Tables)+len(p.File.ExcludeTables) > 0 {
		p.KeepNextQuiet()
		p.Revision++
		_, err = l.term.Apply(ctx, migration.PastFound{Plan: p})
	}
	return err
}

func (l *Leader) completePlan(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	running := l.term.Latest().Stage == plan.Running
	p, err := l.term.Plan(ctx)
	if err != nil || p.KnowsPast() || !running && !p.HasMoved() {
		return err
	}
	source, err := l.term.Open(ctx, p.Config(side.Source))
	if err != nil {
		return err
	}
	defer source.Close()
	if source.As.TableFencer == nil {
		return nil
	}
	target, err := l.term.Open(ctx, p.Config(side.Target))
	if err != nil {
		return err
	}
	defer target.Close()
	onTarget, err := occupantOf(ctx, target)
	if err != nil {
		return err
	}
	onSource, err := occupantOf(ctx, source)
	if err != nil {
		return err
	}
	open, err := source.As.TableFencer.StillOpen(ctx, record.Names(p.Moved()))
	if err == nil && running { // The fence is read last, so it vouches for what the source has shown.
		_, err = source.Fence(ctx, 0)
	}
	finished, aborted := onSource.Earlier, onTarget.Earlier
	if errors.Is(err, side.ErrNotPrepared) && p.HasMoved() {
		known := slices.Concat(finished, aborted)
		if fence, _ := target.Fence(ctx, 0); fence.Step == side.Retired || slices.Contains(known, p.Migration) {
			return err // It is the record that has gone back.
		}
		// The source has gone back, and no longer shows which tables were reopened on purpose. The target serves them all.
		open, err = nil, nil
		if within := onSource.Migration; within != "" && !slices.Contains(known, within) {
			var closed bool
			if closed, err = l.hasClosedSource(ctx, p, within); closed {
				finished = append(finished, within)
			} else {
				aborted = append(aborted, within)
			}
		}
		// This one stands for the waves whose ids the source has lost.
		finished = append(finished, fmt.Sprintf("before%.26s", p.Migration))
	}
	if err != nil {
		return err
	}
	p.NoteClosed(slices.DeleteFunc(record.Names(p.Moved()), func(name string) bool { return slices.Contains(open, name) }))
	// No store says which wave moved which table, and ending one again with the others' tables changes nothing in those.
	addPast(p, finished, plan.Past{Live: side.Target, Moved: p.Closed()})
	addPast(p, aborted, plan.Past{Live: side.Source})
	if len(p.Past) > 0 || p.HasMoved() {
		p.Revision, p.PastRead = p.Revision+1, true
		_, err = l.term.Apply(ctx, migration.PastFound{Plan: p})
	}
	return err
}

// occupantOf returns the zero value for a built-in store, which keeps none.
func occupantOf(ctx context.Context, s side.Side) (side.Occupant, error) {
	standing, err := s.Standing(ctx, 0)
	if err == nil && s.Layout().Direct && standing.Occupant == nil {
		err = errors.New("a side cannot tell which migration it is in")
	}
	return *cmp.Or(standing.Occupant, &side.Occupant{}), err
}

// hasClosedSource reports whether an earlier migration, which the source is in once more, had cut over by then.
func (l *Leader) hasClosedSource(ctx context.Context, p *plan.Plan, id string) (bool, error) {
	source, err := l.term.Open(ctx, p.ConfigOf(plan.Past{Migration: id}, side.Source))
	if err != nil {
		return false, err
	}
	defer source.Close()
	fence, err := source.Fence(ctx, 0)
	return fence.Step == side.Standby || fence.Step == side.Retired, err
}

// addPast adds to a plan those of some migrations that it lacks, as having ended alike.
func addPast(p *plan.Plan, ids []string, past plan.Past) {
	past.GatewayFence = p.File.Target.GatewayFence
	for _, past.Migration = range ids {
		if past.Migration != p.Migration && !slices.ContainsFunc(p.Past, func(known plan.Past) bool { return known.Migration == past.Migration }) {
			p.Past = append(p.Past, past)
		}
	}
}
