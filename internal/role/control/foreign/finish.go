package foreign

import (
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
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
// for when no worker will read that far. A stretch that the standby no longer has
// is passed over. If it has lost only its log, that gap goes on record.
func (r *Record) CatchUp(ctx context.Context, now schedule.Situation, stream int, through side.Position) error {
	defer knob.Span("control/foreign.CatchUp")()
	after, known := r.term.Board.Unwatched(stream)
	if last, ok := r.searched.Load(stream); ok && last.(search).of == ordersOf(now.State) {
		after = side.Later(after, last.(search).through)
	}
	if !known || !after.Before(through) {
		return nil
	}
	unread := duty.Stretch{LogRequest: side.LogRequest{Stream: stream, After: after}, Through: through}
	defer func() { r.searched.Store(stream, search{ordersOf(now.State), unread.After}) }()
	read := func() error {
		err := r.read(ctx, now.State, now.Direction.Standby, &unread)
		if err == nil || side.Classify(err) != side.AboutMigration {
			return err
		}
		slog.Warn("a part of the closed side's log could not be searched for foreign writes", "stream", stream, "after", unread.After, "error", err)
		if !errors.Is(err, side.ErrHistoryLost) {
			return nil
		} else if now.State.Halt.Is(plan.RecordBehind) { // That part was searched, under the record that has been lost. Finish says so, and is the way on.
			return err
		}
		return r.putGap(ctx, now.State, stream, unread.After)
	}
	// A worker that tries its watch again takes the log away, if that has room for one reader only. So go on while there is headway.
	return unread.WhileMoving(func() error { return duty.Outlast(ctx, read) })
}

// search is how far a stream has been read. New orders may have it in another history.
type search struct {
	of      orders
	through side.Position
}

type orders struct {
	migration  string
	generation uint64
}

func ordersOf(state *plan.State) orders { return orders{state.Migration, state.Generation} }

func (r *Record) put(ctx context.Context, state *plan.State, writes []plan.ForeignWrite) error {
	outdated, err := r.Add(ctx, api.ForeignReport{Migration: state.Migration, Epoch: state.Epoch, Writes: writes})
	if outdated {
		return errors.New("the live side changed meanwhile")
	}
	return err
}

func (r *Record) putGap(ctx context.Context, state *plan.State, stream int, after side.Position) error {
	return r.put(ctx, state, []plan.ForeignWrite{{Side: state.Live.Other(), Op: plan.ForeignGap, Stream: stream, Position: after}})
}

// read moves the stretch on past what it has recorded.
func (r *Record) read(ctx context.Context, state *plan.State, standby side.Side, unread *duty.Stretch) error {
	log := verify.ForeignLog{
		Side: state.Live.Other(), Stream: unread.Stream, Foreign: unread.After.Before,
		Record: func(ctx context.Context, writes []plan.ForeignWrite) error { return r.put(ctx, state, writes) },
	}
	return unread.ReadUnlessSilent(ctx, standby, silenceTimeout, func(ctx context.Context, opened side.Log) (side.LogBatch, error) {
		log.Log = opened
		return log.Next(ctx)
	})
}

// RefuseFinish fails if a foreign write, a gap or a mismatch has not been dismissed.
func (r *Record) RefuseFinish(ctx context.Context, mismatches func(context.Context, api.MismatchesRequest) (api.MismatchPage, error)) error {
	var drift uint64
	driftKeys, err := api.EachMismatch(ctx, mismatches, func(m api.Mismatch) error { drift += m.Digest(); return nil })
	if err != nil {
		return err
	}
	return r.with(ctx, func(h *held) error {
		var reasons []string
		if h.writes > 0 {
			reasons = append(reasons, Advice(h.writes, side.Target))
		} else if len(h.open) > 0 {
			reasons = append(reasons, "a side lost a part of its log while it was not live, so any foreign write in that part is not on record; see `tidemark verify`, then run `tidemark dismiss`")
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
