package foreign

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/verify"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// silenceTimeout is how long the standby's log may give nothing.
const silenceTimeout = 10 * time.Second

// CatchUp records the foreign writes that a standby shard's watch has yet to read,
// for when no worker will read that far. A stretch that the standby no
// longer has, because it lost its log or its data, is passed over.
func (r *Record) CatchUp(ctx context.Context, now schedule.Situation, stream int, through side.Position) error {
	after, known := r.term.Board.Unwatched(stream)
	if !known || !after.Before(through) {
		return nil
	}
	unread := duty.Stretch{LogRequest: side.LogRequest{Stream: stream, After: after}, Through: through}
	search := func() error {
		err := r.read(ctx, now.State, now.Direction.Standby, &unread)
		if err != nil && side.Classify(err) == side.AboutMigration {
			slog.Warn("a part of the standby's log could not be searched for foreign writes", "stream", stream, "after", unread.After, "error", err)
			return nil
		}
		return err
	}
	// A worker that tries its watch again takes the log away, if that has room for one reader only. So go on while there is headway.
	return unread.WhileMoving(func() error { return duty.Outlast(ctx, search) })
}

// read moves the stretch on past what it has recorded.
func (r *Record) read(ctx context.Context, state *plan.State, standby side.Side, unread *duty.Stretch) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	silence := time.AfterFunc(silenceTimeout, func() { stop(errors.New("the log gave nothing for " + silenceTimeout.String())) })
	defer silence.Stop()
	log := verify.ForeignLog{
		Side: state.Live.Other(), Stream: unread.Stream, Foreign: unread.After.Before,
		Record: func(ctx context.Context, writes []plan.ForeignWrite) error {
			outdated, err := r.Add(ctx, api.ForeignReport{Migration: state.Migration, Epoch: state.Epoch, Writes: writes})
			if outdated {
				return errors.New("the live side changed meanwhile")
			}
			return err
		},
	}
	err := unread.Read(ctx, standby, func(opened side.Log) (side.LogBatch, error) {
		defer silence.Reset(silenceTimeout)
		log.Log = opened
		return log.Next(ctx)
	})
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	return nil
}

// RefuseFinish fails if a foreign write or a mismatch has not been dismissed.
func (r *Record) RefuseFinish(ctx context.Context, mismatches func(context.Context, api.MismatchesRequest) (api.MismatchPage, error)) error {
	var drift uint64
	driftKeys, err := api.EachMismatch(ctx, mismatches, func(m api.Mismatch) error { drift += m.Digest(); return nil })
	if err != nil {
		return err
	}
	return r.with(ctx, func(h *held) error {
		var reasons []string
		if h.writes > 0 {
			reasons = append(reasons, fmt.Sprintf("%s on record, made on a side that was not live; list them with `tidemark verify`, make those that matter on the target, then run `tidemark dismiss`",
				human.Plural(h.writes, "foreign write")))
		}
		if driftKeys > 0 && drift != h.Drift {
			reasons = append(reasons, fmt.Sprintf("drift: %s; list with `tidemark verify`, then run `tidemark repair`, or `tidemark dismiss` to leave the sides as they are",
				human.Plural(driftKeys, "mismatched key")))
		}
		if len(reasons) > 0 {
			return &api.Refusal{Message: "cannot finish while the source may hold what the target lacks", Reasons: reasons}
		}
		return nil
	})
}
