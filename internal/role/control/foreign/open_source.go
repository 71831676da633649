package foreign

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file is about a source that has been open while the target was live: it was restored, or
// reopened by hand during an outage. The migration is then halted, so no worker watches its log.

const searchInterval = time.Second

// Search is the chore that keeps the record loaded, and up to date with such a source.
func (r *Record) Search() duty.Chore {
	return duty.Chore{What: "record the foreign writes", Every: searchInterval, Do: func(ctx context.Context, now schedule.Situation) error {
		if _, err := r.Count(ctx); err != nil {
			return err
		}
		return r.searchSource(ctx, now)
	}}
}

// searchSource leaves a source that is in no migration until it has been closed again.
func (r *Record) searchSource(ctx context.Context, now schedule.Situation) error {
	if halt := now.State.Halt; now.State.Live != side.Target || !halt.Is(plan.SourceDataLost) && !halt.Is(plan.LiveDataLost) {
		return nil
	}
	source := now.Direction.Standby
	return side.EachShard(ctx, source, func(ctx context.Context, shard int) error {
		watched, _ := r.term.Board.Unwatched(shard)
		_, err := source.Fence(ctx, shard)
		var head side.Position
		if err == nil {
			head, err = source.Head(ctx, shard)
		}
		if errors.Is(err, side.ErrNotPrepared) {
			return nil
		} else if err != nil {
			return err
		}
		// A restored source gives out its positions again, so a search from the watch's would pass over its first writes.
		// The halt is read after the fence, since it is told of a reopening by hand before the fence is back.
		halt := r.term.Latest().Halt
		if source.Layout().Direct && (head.Before(watched) || halt.Is(plan.SourceDataLost) && !halt.ByHand) {
			if err := r.putGap(ctx, now.State, shard, watched); err != nil {
				return err
			}
		}
		return r.CatchUp(ctx, now, shard, head)
	})
}

// RefuseOverwrite fails if such a source has taken writes that the operator has yet to dismiss.
func (r *Record) RefuseOverwrite(ctx context.Context, now schedule.Situation) error {
	if err := r.searchSource(ctx, now); err != nil {
		return fmt.Errorf("search the source's log for the writes that it has taken: %w", err)
	}
	writes, err := r.Count(ctx)
	if err != nil || writes == 0 {
		return err
	}
	return &api.Refusal{Message: "cannot overwrite a source that has taken writes which the target may lack", Reasons: []string{Advice(writes, side.Target)}}
}

// Advice says what to do about so many foreign writes.
func Advice(writes int64, live side.Role) string {
	return fmt.Sprintf("%s on record, made on a side that was not live; list them with `tidemark verify`, make those that matter on the %s, then run `tidemark dismiss`",
		human.Plural(writes, "foreign write"), live)
}

// unfenced reports whether the standby has left its fence, as far as that can be seen now.
func (r *Record) unfenced(ctx context.Context, stream int) bool {
	now, err := r.term.Situation(ctx)
	if err != nil || now.State.Stage != plan.Running || now.State.Switch != nil {
		return false
	} else if now.State.Halt.Is(plan.SourceDataLost) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	fence, err := now.Direction.Standby.Fence(ctx, stream)
	return err == nil && fence.Step == side.Live && fence.Attempt < now.State.Attempt
}
