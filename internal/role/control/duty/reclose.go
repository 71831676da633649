package duty

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file closes tables on a source that a restore has left with no fence of the latest migration.
// Only a database of the user's own, which is side.Occupied, needs more than Prepare: applications reach no other but through the gateways.

// RecloseMoved closes the tables that earlier waves had closed at the start, whether the backup is from within those or from before them.
func (t *Term) RecloseMoved(ctx context.Context, sides *plan.Sides) error {
	return t.Reclose(ctx, sides.Plan, sides.Past, sides.Closed, t.connections.confirmation(sides.Migration))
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
	var err error
	if config.Tables, err = t.leftOpen(ctx, config, names); err != nil || len(config.Tables) == 0 {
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

// leftOpen returns those of the named tables that are open, on a source which is from before config's migration.
func (t *Term) leftOpen(ctx context.Context, config side.Config, names []string) ([]*record.Table, error) {
	source, err := t.connections.plain(ctx, config)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	if source.As.Occupied == nil {
		return nil, nil
	}
	if _, err := source.Fence(ctx, 0); !errors.Is(err, side.ErrNotPrepared) {
		return nil, err
	}
	return OpenNamesakes(ctx, source, names)
}

// PrepareAsItIs takes the source back into the migration, even if its tables are older than the plan's.
func (t *Term) PrepareAsItIs(ctx context.Context, sides *plan.Sides) error {
	if sides.Source.As.Occupied == nil {
		return sides.Source.Prepare(ctx)
	}
	config, err := sides.Config(side.Source), t.RecloseMoved(ctx, sides)
	if err == nil {
		config.Tables, err = OpenNamesakes(ctx, sides.Source, record.Names(sides.Tables))
	}
	if err != nil {
		return err
	}
	source, err := t.Open(ctx, config)
	if err != nil {
		return err
	}
	defer source.Close()
	return source.Prepare(ctx)
}

// OpenNamesakes returns the tables that now have some names, less those that are closed for good.
func OpenNamesakes(ctx context.Context, source side.Side, names []string) (tables []*record.Table, err error) {
	if len(names) > 0 {
		tables, _, err = source.As.Catalog.Describe(ctx, names)
	}
	return tables, err
}
