package schema

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// postponeBusy leaves to a later revision the tables whose indexes a live target is building, so that they hold up no other.
func postponeBusy(ctx context.Context, now schedule.Situation, r *migration.Revision) error {
	indexer, names := now.Sides.Target.As.Indexer, r.Names()
	if indexer == nil || now.State.Live != side.Target || len(names) < 2 {
		return nil
	}
	var busy []string
	for name, t := range r.Define {
		if t == nil {
			continue
		} else if building, err := indexer.Building(ctx, t); err != nil {
			return err
		} else if building {
			busy = append(busy, name)
		}
	}
	if len(busy) == len(names) {
		return nil
	}
	for _, name := range busy {
		delete(r.Define, name)
		delete(r.Followed, name)
		delete(r.Only, name)
	}
	isBusy := func(name string) bool { return slices.Contains(busy, name) }
	r.Reindex, r.Resweep = slices.DeleteFunc(r.Reindex, isBusy), slices.DeleteFunc(r.Resweep, isBusy)
	return nil
}
