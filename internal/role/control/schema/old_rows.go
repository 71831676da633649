package schema

import (
	"cmp"
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// spareOldRows is a duty. A cutover waits for it, and a rollback does not.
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
		searching := errors.Is(err, side.ErrSearching)
		if now.State.Live == side.Source && (searching || side.Classify(err) == side.AboutMigration) {
			blockers = append(blockers, err.Error())
		} else if !searching {
			failure = cmp.Or(failure, err)
		}
		if searching {
			break
		}
	}
	return failure
}
