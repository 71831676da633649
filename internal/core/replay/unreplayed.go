package replay

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// HandOver tells a standby of some changes of a stream that replay will never bring, before their lanes pass them.
// No comparison shows the numbers that a row once had, or what its deletion does to excluded values.
func HandOver(ctx context.Context, d plan.Direction, state *plan.State, stream int, changes []side.Change) error {
	changes = slices.DeleteFunc(slices.Clone(changes), func(c side.Change) bool { return c.Key == nil })
	if len(changes) == 0 {
		return nil
	}
	if err := count(ctx, d, stream, changes); err != nil {
		return err
	}
	deletions := slices.DeleteFunc(changes, func(c side.Change) bool { return c.Kind != side.Delete || !c.Table.Excludes() })
	if len(deletions) == 0 {
		return nil
	}
	return d.Standby.As.Noter.NoteDeletions(ctx, state.Epoch, deletions)
}

// count leaves out the changes that their lanes have passed, and so counted. Those rows may
// be gone by now, and one that was imported would be taken for one whose number the target gave out.
func count(ctx context.Context, d plan.Direction, stream int, changes []side.Change) error {
	cursors, err := d.Standby.Cursors(ctx, 0) // a source has one shard
	if err != nil {
		return err
	}
	return d.Standby.As.Noter.Count(ctx, slices.DeleteFunc(slices.Clone(changes), func(c side.Change) bool {
		return !cursors.Of(d.Standby, stream, c.Table, c.Key).Position.Before(c.Position)
	}))
}
