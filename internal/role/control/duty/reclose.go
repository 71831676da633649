package duty

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file closes tables on a source that a restore has left with no fence of the running migration.
// Only a database of the user's own, which is side.Occupied, needs more than Prepare: applications reach no other but through the gateways.

// RecloseMoved closes the tables that earlier waves have moved, whether the backup is from within those or from before them.
func (t *Term) RecloseMoved(ctx context.Context, sides *plan.Sides) error {
	if _, err := EndAgain(ctx, t.Open, sides.Plan, side.Source, sides.Past, false); err != nil {
		return err
	}
	wave := slices.IndexFunc(sides.Past, func(past plan.Past) bool { return past.Live == side.Target })
	if wave < 0 || sides.Source.As.Occupied == nil {
		return nil
	}
	// They are closed in a past wave's name, so that the next try finishes what this one leaves.
	config := sides.ConfigOf(sides.Past[wave], side.Source)
	config.Tables, config.Confirm = sides.StillMoved().Moved, t.connections.confirmation(sides.Migration)
	if err := describeAgain(ctx, sides.Source, &config); err != nil || len(config.Tables) == 0 {
		return err
	}
	source, err := t.connections.plain(ctx, config)
	if err != nil {
		return err
	}
	defer source.Close()
	if err = source.Prepare(ctx); err == nil {
		err = source.Retire(ctx, false)
	}
	if err != nil {
		return fmt.Errorf("close the tables of the earlier waves again: %w", err)
	}
	return nil
}

// PrepareAsItIs takes the source back into the migration, even if its tables are older than the plan's.
func (t *Term) PrepareAsItIs(ctx context.Context, sides *plan.Sides) error {
	if sides.Source.As.Occupied == nil {
		return sides.Source.Prepare(ctx)
	}
	config := sides.Config(side.Source)
	if err := t.RecloseMoved(ctx, sides); err != nil {
		return err
	} else if err := describeAgain(ctx, sides.Source, &config); err != nil {
		return err
	}
	source, err := t.Open(ctx, config)
	if err != nil {
		return err
	}
	defer source.Close()
	return source.Prepare(ctx)
}

// describeAgain gives config the tables that now have the names of its own, less those that are closed for good.
func describeAgain(ctx context.Context, source side.Side, config *side.Config) (err error) {
	var names []string
	for _, t := range config.Tables {
		names = append(names, t.Name)
	}
	if len(names) > 0 {
		config.Tables, _, err = source.As.Catalog.Describe(ctx, names)
	}
	return err
}
