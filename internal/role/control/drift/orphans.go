package drift

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// orphansPageBytes ends a page of orphans. Each page costs a search for all of them.
const orphansPageBytes = 4 << 20

// Orphans implements api.Orphans.
func (k *Keeper) Orphans(ctx context.Context, after int) (page []api.Orphan, err error) {
	now, err := k.term.Running(ctx)
	if err != nil {
		return nil, err
	}
	bytes := 0
	err = eachOrphan(ctx, now, func(o side.Orphan) {
		if after--; after < 0 && bytes < orphansPageBytes {
			page, bytes = append(page, orphanOf(o)), bytes+len(o.Table)+len(o.Name)+len(o.Rule)
		}
	})
	return page, err
}

func orphanOf(o side.Orphan) api.Orphan {
	return api.Orphan{Table: o.Table, Key: o.Name, Detail: o.Rule}
}

func eachOrphan(ctx context.Context, now schedule.Situation, visit func(side.Orphan)) error {
	if vetter := now.Direction.Standby.As.Vetter; vetter != nil {
		return vetter.Orphans(ctx, visit)
	}
	return nil
}
