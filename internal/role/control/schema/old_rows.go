package schema

import (
	"cmp"
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// spareOldRows is a duty. A rollback never waits for it.
func (f *Follower) spareOldRows(ctx context.Context, now schedule.Situation) (failure error) {
	indexer := now.Sides.Target.As.Indexer
	var blockers []string
	defer func() { f.term.Notices.Block("old rows", blockers...) }()
	if indexer == nil || now.State.Halt != nil || now.State.Switch != nil {
		return nil
	}
	unsettled := now.State.Unsettled()
	for _, t := range now.Sides.Tables {
		if unsettled(t.Name) {
			continue
		}
		err := indexer.SpareOldRows(ctx, t)
		if errors.Is(err, side.ErrSearching) {
			if now.State.Live == side.Source && t.UpdatesOldRows() {
				blockers = append(blockers, err.Error())
			}
			break
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}
