package warden

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/bookmark"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/standing"
)

// InspectLeft fails unless a target that a rollback has left behind still holds all that it was seen to, and its log all that
// replay has read. It acts on no loss: the target may have the only copy of a write, so that is left to the operator.
func (w *Warden) InspectLeft(ctx context.Context, sides *plan.Sides) error {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	target := sides.Target
	shards := Standings(ctx, target)
	if i := slices.IndexFunc(shards, standing.Shard.Absent); i >= 0 {
		return side.OnShard(i, side.ErrNotPrepared)
	}
	err := errors.Join(standing.Silence(shards), w.witness(ctx, sides, side.Target))
	if caller := target.As.RollCaller; caller != nil && err == nil {
		err = caller.CallRoll(ctx)
	}
	if keeper := target.As.Bookmarker; keeper != nil && err == nil {
		_, applied, failure := bookmark.Farthest(ctx, sides.Source, 0, 0)
		if failure != nil { // it is not the target's, and must not be blamed on it
			return errors.New("read replay's positions on the source: " + failure.Error())
		}
		_, err = keeper.Bookmark(ctx, applied)
	}
	return err
}
