package duty

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// This file closes tables on a side that a restore has left with no fence of the latest migration.
// Only a database of the user's own, which as a source is a side.Recloser, needs more than Prepare: applications reach no other but through the gateways.

// RecloseMoved closes the tables that earlier waves had closed at the start, whether the backup is from within those or from before them.
// What it cannot close yet is put on record, and holds up nothing else.
func (t *Term) RecloseMoved(ctx context.Context, sides *plan.Sides) error {
	if !sides.KnowsPast() && len(sides.Moved) > 0 && sides.Source.As.Recloser != nil { // Preparing the source now would hide that it has gone back.
		return errors.New("the earlier migrations are yet to be read from the databases")
	}
	err := t.Reclose(ctx, sides.Plan, sides.Past, sides.Closed, t.connections.confirmation(sides.Migration))
	if errors.Is(err, side.ErrLeftOpen) {
		_, err = t.Apply(ctx, migration.Reclosing{Migration: sides.Migration})
	}
	return err
}

// Ended returns the migrations that have ended by a state, and the tables that they have closed on the source.
func Ended(p *plan.Plan, state *plan.State) (past []plan.Past, closed []string) {
	if state.Stage == plan.Ended {
		return p.PastAfter(state), p.ClosedAfter(state.Live)
	}
	return p.Past, p.Closed
}

// RecloseFinished is Reclose for those.
func (t *Term) RecloseFinished(ctx context.Context, p *plan.Plan, state *plan.State) error {
	past, closed := Ended(p, state)
	return t.Reclose(ctx, p, past, closed, func(context.Context) error {
		if t.Latest().Migration != state.Migration {
			return migration.ErrOvertaken
		}
		return nil
	})
}

// Reclose ends some past migrations once more on a plan's source, and closes for good those of the named tables that are still open.
func (t *Term) Reclose(ctx context.Context, p *plan.Plan, past []plan.Past, names []string, confirm func(context.Context) error) error {
	if _, err := EndAgain(ctx, t.Open, p, side.Source, past, false); err != nil || len(names) == 0 {
		return err
	}
	finished := slices.DeleteFunc(slices.Clone(past), func(past plan.Past) bool { return past.Live != side.Target })
	if len(finished) == 0 {
		return nil
	}
	// They are closed in the last wave's name, so that the next try finishes what this one leaves.
	config := p.ConfigOf(finished[len(finished)-1], side.Source)
	config.Confirm = confirm
	source, err := t.connections.plain(ctx, config)
	if err != nil {
		return err
	}
	defer source.Close()
	if source.As.Recloser == nil {
		return nil
	}
	return source.As.Recloser.CloseForGood(ctx, names)
}

// PrepareAsItIs takes the source back into the migration, even if its tables are older than the plan's.
func (t *Term) PrepareAsItIs(ctx context.Context, sides *plan.Sides) error {
	if sides.Source.As.Recloser == nil {
		return sides.Source.Prepare(ctx)
	}
	if err := t.RecloseMoved(ctx, sides); err != nil {
		return err
	}
	prepare := func(tables []*record.Table) error {
		config := sides.Config(side.Source)
		config.Tables = tables
		source, err := t.Open(ctx, config)
		if err != nil {
			return err
		}
		defer source.Close()
		return source.Prepare(ctx)
	}
	if len(sides.Tables) == 0 { // Describe would take that for all
		return prepare(nil)
	}
	tables, _, err := sides.Source.As.Catalog.Describe(ctx, record.Names(sides.Tables))
	if err != nil {
		return err
	}
	if refusal := prepare(tables); refusal != nil {
		// One table that it refuses must not keep the others open. A closed side's keeper fences each by its name.
		t.Note(ctx, "close the source again", refusal)
		return prepare(nil)
	}
	return nil
}

// PrepareTarget takes the target back into the migration. Unlike its Prepare, it opens no earlier wave that a backup has closed, which only the operator may.
func (t *Term) PrepareTarget(ctx context.Context, sides *plan.Sides) error {
	if _, err := EndAgain(ctx, t.connections.plain, sides.Plan, side.Target, sides.Past, false); err != nil {
		return err
	}
	config := sides.Config(side.Target)
	config.Confirm, config.Restored = t.connections.confirmation(sides.Migration), true
	target, err := t.connections.plain(ctx, config)
	if err != nil {
		return err
	}
	defer target.Close()
	return target.Prepare(ctx)
}
