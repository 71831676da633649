package leader

import (
	"context"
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
		err := l.completePlan(ctx)
		if err != nil {
			slog.Debug("cannot read the earlier migrations from the databases", "error", err)
		}
		return err == nil, nil
	})
}

func (l *Leader) completePlan(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	running := l.term.Latest().Stage == plan.Running
	p, err := l.term.Plan(ctx)
	if err != nil || p.NamesTakeovers || len(p.Past) > 0 || !running && len(p.Moved) == 0 {
		return err
	}
	source, err := l.term.Open(ctx, p.Config(side.Source))
	if err != nil {
		return err
	}
	defer source.Close()
	if source.As.Occupied == nil || source.As.Recloser == nil {
		return nil
	}
	open, err := source.As.Recloser.StillOpen(ctx, record.Names(p.Moved))
	if err != nil {
		return err
	}
	p.Closed = slices.DeleteFunc(record.Names(p.Moved), func(name string) bool { return slices.Contains(open, name) })
	if p.Past, err = l.pastOnSides(ctx, p, source); err != nil {
		return err
	}
	if running { // A source that has gone back already would show too little.
		_, err = source.Fence(ctx, 0)
	}
	if err == nil && len(p.Past) > 0 {
		p.Revision++
		_, err = l.term.Apply(ctx, migration.PastFound{Plan: p})
	}
	return err
}

// pastOnSides lists the migrations that the source has finished, and then as aborted the others that the target has left.
func (l *Leader) pastOnSides(ctx context.Context, p *plan.Plan, source side.Side) (past []plan.Past, err error) {
	target, err := l.term.Open(ctx, p.Config(side.Target))
	if err != nil {
		return nil, err
	}
	defer target.Close()
	add := func(s side.Side, template plan.Past) error {
		if s.As.Occupied == nil {
			return nil
		}
		occupant, err := s.As.Occupied.Occupant(ctx)
		for _, template.Migration = range occupant.Earlier {
			if template.Migration != p.Migration && !slices.ContainsFunc(past, func(known plan.Past) bool { return known.Migration == template.Migration }) {
				past = append(past, template)
			}
		}
		return err
	}
	// No store says which wave moved which table, and ending one again with the others' tables changes nothing in those.
	if err := add(source, plan.Past{Live: side.Target, GatewayFence: p.File.Target.GatewayFence, Moved: p.Closed}); err != nil {
		return nil, err
	}
	err = add(target, plan.Past{Live: side.Source, GatewayFence: p.File.Target.GatewayFence})
	return past, err
}
